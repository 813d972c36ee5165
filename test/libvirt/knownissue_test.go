//go:build libvirt

package libvirt

import (
	"fmt"
	"testing"

	"drainless/internal/testing/knownissue"
)

// Only --allow-unsafe-vmms lets such a domain start.
func TestASaveOfAPausedDomainWithoutItsAgentAndHolder(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	d := startCluster(t, 1).createDomain("database")
	d.skipUnlessSaveCanCrash()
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
