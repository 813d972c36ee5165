package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/libvirt"
	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/hostapi"
)

const (
	domainListInterval = 250 * time.Millisecond
	maxDomainNameBytes = 100
)

// libvirtLink connects the libvirt driver to the controller. It reports the host's domains
// without --libvirt-uri too, since a reboot would end them all the same.
type libvirtLink struct {
	driver         *libvirt.Driver
	isEnabled      bool
	stateDirectory string
	logger         *slog.Logger

	mutex sync.Mutex
	// session is the latest one, or nil, and has had report.
	session *controlSession
	report  *nodepb.LibvirtReport
	// mayReboot is that of the release mark, and isMarkPending is true until libvirt's hook can see it.
	mayReboot, isMarkPending bool
}

func (l *libvirtLink) createDriver(config Config) *libvirt.Driver {
	l.isEnabled, l.stateDirectory, l.logger = config.LibvirtURI != "", daemon.StateDirectory, config.Logger
	l.driver = libvirt.New(libvirt.Config{URI: config.LibvirtURI, AllowsUnsafeVMMs: config.QEMU.AllowsUnsafeVMMs, SendRequest: l.sendRequest})
	return l.driver
}

// checkSocketDirectory precedes the commit point of a replacement, which start follows.
func (l *libvirtLink) checkSocketDirectory() error {
	if err := unix.Access(domainxml.SocketDirectory, unix.W_OK|unix.X_OK); l.isEnabled && err != nil {
		return fmt.Errorf("--libvirt-uri needs the directory %s of the package drainless-libvirt: %w", domainxml.SocketDirectory, err)
	}
	return nil
}

// start follows the restore of the VMs, so that no hook finds one missing. The VMs' disks do not depend on its success.
func (l *libvirtLink) start(ctx context.Context, logger *slog.Logger) {
	go func() {
		for clock.Sleep(ctx, domainListInterval) == nil {
			l.reportChange()
		}
	}()
	if !l.isEnabled || l.driver.Listen(ctx) == nil {
		return
	}
	go func() {
		for clock.Sleep(ctx, startupRetryInterval) == nil {
			err := l.driver.Listen(ctx)
			if err == nil {
				return
			}
			logger.Error("libvirt's hooks cannot reach this agent; retrying", "error", err)
		}
	}()
}

func (l *libvirtLink) sendRequest(request *nodepb.DomainRequest) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_DomainRequest{DomainRequest: request}})
}

// setMayReboot reports every domain whose start the hook may still admit.
func (l *libvirtLink) setMayReboot(mayReboot bool) {
	l.mutex.Lock()
	l.mayReboot, l.isMarkPending = mayReboot, l.isEnabled
	l.mutex.Unlock()
	l.reportChange()
}

// buildReport needs the mutex. A host that cannot store its mark for the hook is not safe.
func (l *libvirtLink) buildReport() *nodepb.LibvirtReport {
	var markErr error
	if l.isMarkPending {
		markErr = hostapi.SetRebootMark(hostapi.SocketPath, l.mayReboot)
		l.isMarkPending = markErr != nil
	}
	names, err := daemon.ListDomains(l.stateDirectory)
	err = errors.Join(markErr, err)
	report := &nodepb.LibvirtReport{IsEnabled: l.isEnabled, DomainCount: uint32(len(names))}
	if err != nil {
		report.Error = err.Error()
	} else if len(names) > 0 {
		report.FirstDomainName = strings.ToValidUTF8(names[0][:min(len(names[0]), maxDomainNameBytes)], "?")
	}
	return report
}

func (l *libvirtLink) addToHello(session *controlSession, hello *nodepb.HostHello) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.session, l.report = session, l.buildReport()
	if proto.Size(l.report) > 0 {
		hello.Libvirt = l.report
	}
	go func() {
		if err := l.driver.ReportStoredImages(); err != nil {
			l.logger.Warn("could not list the states of saved images, so only a restore on this host reports one", "error", err)
		}
	}()
}

func (l *libvirtLink) reportChange() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if report := l.buildReport(); !proto.Equal(report, l.report) {
		l.report = report
		l.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_Libvirt{Libvirt: report}})
	}
}

// getSocketPrefix implements volume.Directory.GetSocketPrefix.
func (d *instanceDirectory) getSocketPrefix() string {
	if assignment, _ := d.LoadAssignment(); assignment.GetSpec().GetLibvirt() != nil { // The disks are opened only with an assignment.
		return libvirt.GetSocketPrefix(d.path)
	}
	return ""
}
