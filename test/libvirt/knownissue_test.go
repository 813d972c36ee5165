//go:build libvirt

package libvirt

import (
	"fmt"
	"strings"
	"testing"

	"drainless/internal/testing/knownissue"
)

func TestASaveOfAPausedDomainWithoutItsAgentAndHolder(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	if !strings.Contains(d.host.runVirsh("version"), "QEMU 11.1.") {
		t.Skip("only QEMU 11.1 is known to crash")
	}
	d.boot()
	d.suspendWithoutAgentAndHolder()
	output, err := d.host.tryVirsh("managedsave", d.name)
	var violation error
	if err != nil && d.host.runVirsh("domstate", d.name) == "shut off" {
		violation = fmt.Errorf("the save has ended the guest: %.100s", output)
	}
	d.restartAgent()
	knownissue.ExpectFailure(t, "save-in-paused-reconnect", violation)
}
