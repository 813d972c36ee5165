package agent

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/qemu"
)

const (
	// qemuPollInterval is how soon the agent notices that a package upgrade has replaced QEMU's files.
	qemuPollInterval = 2 * time.Second
	// qemuProbeInterval bounds the age of a report otherwise, and qemuRetryInterval that of a first failed probe, after which it doubles.
	qemuProbeInterval = 10 * time.Minute
	qemuRetryInterval = 30 * time.Second
)

// qemuSupportReporter keeps the controller's view of this host's QEMU current, once a controller has asked for it.
type qemuSupportReporter struct {
	startOnce sync.Once
	// probeMutex serializes the probes, which share a directory.
	probeMutex sync.Mutex

	mutex sync.Mutex
	// session is the latest, once a controller has asked, and support the last result. Both may be nil.
	session *controlSession
	support *apiv1.QemuSupport
}

// sendReport must be called with the mutex held.
func (r *qemuSupportReporter) sendReport() {
	if r.support != nil {
		r.session.enqueue(&nodepb.HostMessage{Body: &nodepb.HostMessage_QemuSupport{QemuSupport: r.support}})
	}
}

func (a *agent) watchQEMUSupport(session *controlSession) {
	r := &a.qemuSupport
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.session = session
	r.sendReport()
	r.startOnce.Do(func() { go a.pollQEMUSupport() })
}

func (a *agent) pollQEMUSupport() {
	var probedFiles string
	var nextProbeTime time.Time
	interval := qemuRetryInterval
	for ; ; time.Sleep(qemuPollInterval) {
		if files := qemu.DescribeFiles(a.config.QEMU); files != probedFiles || time.Now().After(nextProbeTime) {
			if interval = min(2*interval, qemuProbeInterval); files != probedFiles {
				interval = qemuRetryInterval
			}
			if a.refreshQEMUSupport(context.Background()) {
				interval = qemuProbeInterval
			}
			probedFiles, nextProbeTime = files, time.Now().Add(interval)
		}
	}
}

// addVMMsToHello says which VMMs the host has, and queues the last report behind the Hello.
func (a *agent) addVMMsToHello(session *controlSession, hello *nodepb.HostHello) {
	_, err := exec.LookPath(a.config.GuestBinary)
	hello.CanReportQemuSupport, hello.LacksStandin = true, err != nil
	r := &a.qemuSupport
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.session != nil {
		r.session = session
		r.sendReport()
	}
}

// refreshQEMUSupport reports a change, and returns whether QEMU has run a guestless machine. It does nothing before the first watchQEMUSupport.
func (a *agent) refreshQEMUSupport(ctx context.Context) (isUsable bool) {
	r := &a.qemuSupport
	r.mutex.Lock()
	isWatched := r.session != nil
	r.mutex.Unlock()
	if !isWatched {
		return false
	}
	r.probeMutex.Lock()
	defer r.probeMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	a.priority.WaitForPauses()
	directory := filepath.Join(a.runtime.path, "probe")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		a.logger.Warn("cannot probe QEMU, so the last report remains", "error", err)
		return false
	}
	support := qemu.ProbeSupport(ctx, newDriversConfig(a.config).QEMU, directory)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ctx.Err() == nil && !proto.Equal(support, r.support) {
		r.support = support
		r.sendReport()
	}
	return ctx.Err() == nil && len(support.MachineTypes) > 0
}
