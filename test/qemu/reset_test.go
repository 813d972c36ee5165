//go:build qemu

package qemu

import (
	"testing"

	"drainless/internal/testing/testnetwork"
)

func TestMigratedGuestResetsItsNICAndReboots(t *testing.T) {
	runWithNetworkedVM(t, []string{"7.2", "10.0", "11.1"}, func(v *testVM, network *testnetwork.Network, _ func() []int) {
		v.migrate()
		v.run("rmmod virtio_net && insmod /modules/virtio_net.ko")
		v.migrate()
		v.rebootGuest(2)
		client := startTraffic(v.t, network)
		client.waitForReply()
		v.migrate()
		client.waitForReply()
		client.stop()
		v.requireCleanKernelLog()
	})
}

func TestNICRingsThatQEMUCannotLoadAreRefusedBeforeThePause(t *testing.T) {
	runWithNetworkedVM(t, []string{"10.0"}, func(v *testVM, _ *testnetwork.Network, _ func() []int) {
		v.requireRefusalByQEMU("11.1", "", "of the guest's NIC 0 has 1024 entries")
		v.migrateToQEMU("10.0", "")
	})
}
