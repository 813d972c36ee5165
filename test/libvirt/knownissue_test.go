//go:build libvirt

package libvirt

import (
	"errors"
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

// The guest clears the bus master bit of its only started disk many times a second.
func TestAReleasedSourceWhoseGuestHasDisabledItsLastDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	const maxMigrationCount = 20
	d := startCluster(t, 2).createDomain("database")
	d.boot()
	device := d.runInGuest("basename $(readlink /sys/block/vdc/device)")
	d.unbindDisks()
	d.runInGuest("cd /sys/bus/virtio/drivers/virtio_blk; config=$(readlink -f ../../devices/" + device + ")/../config; (while :; do echo " + device + " >bind; " +
		`printf '\3' | dd of=$config bs=1 seek=4; sleep 0.1; echo ` + device + ` >unbind; printf '\7' | dd of=$config bs=1 seek=4; done) >/dev/null 2>&1 &`)
	var violation error
	for index := 0; index < maxMigrationCount && violation == nil; index++ {
		if d.resumeReleasedSource() == nil {
			violation = errors.New("the monitor has resumed the source")
		}
	}
	knownissue.ExpectFailure(t, "released-source-without-bus-master", violation)
}
