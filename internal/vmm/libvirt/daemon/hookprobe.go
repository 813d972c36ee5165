package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/digitalocean/go-libvirt"

	"drainless/internal/platform/clock"
)

// ProbeNamePrefix begins the name of a domain that the hook refuses with ErrProbe.
const ProbeNamePrefix = "drainless-hook-probe-"

const probeRetryInterval = 100 * time.Millisecond

// ErrProbe is the hook's answer to CheckHook.
var ErrProbe = errors.New("the hook has answered a probe")

// probeTemplate has a kernel that does not exist, so the domain does not start without the hook either.
const probeTemplate = `<domain type='qemu'><name>%s</name><memory unit='MiB'>16</memory><os><type>hvm</type><kernel>/nonexistent</kernel></os></domain>`

// CheckHook returns an error unless libvirtd calls the hook. It looks for hooks only at its start or reload, and no call shows what it has found.
// Calls with the same caller wait for each other. libvirt keeps one log file for each.
func CheckHook(ctx context.Context, caller string) error {
	return Use(ctx, func(client *libvirt.Libvirt) error {
		for {
			_, err := client.DomainCreateXML(fmt.Sprintf(probeTemplate, ProbeNamePrefix+caller), libvirt.DomainStartPaused|libvirt.DomainStartAutodestroy)
			// The text may be that of the operator's own hook. libvirtd calls all of QEMU's hooks, or none.
			failure, _ := errors.AsType[libvirt.Error](err)
			if failure.Code == uint32(libvirt.ErrHookScriptFailed) {
				return nil
			}
			if isNameInUse := failure.Code == uint32(libvirt.ErrOperationFailed) && strings.Contains(failure.Message, ProbeNamePrefix); !isNameInUse {
				return fmt.Errorf("libvirtd has not called the hook for a probe domain; restart libvirtd (the probe's result: %w)", cmp.Or(err, errors.New("a start")))
			}
			if clock.Sleep(ctx, probeRetryInterval) != nil {
				return err
			}
		}
	})
}
