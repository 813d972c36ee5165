//go:build libvirt

package libvirt

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
)

func (d *domain) skipUnlessSaveCanCrash() {
	if !strings.Contains(d.host.runVirsh("version"), "QEMU 11.1.") {
		d.T.Skip("only QEMU 11.1 is known to crash")
	}
}

func TestAQEMUThatCanCrashInASaveIsRefusedByDefault(t *testing.T) {
	if testing.Short() {
		t.Skip("it boots a guest")
	}
	t.Parallel()
	const refusal = "QEMU 11.1 crashes"
	d := startCluster(t, 2).createDomain("database")
	d.skipUnlessSaveCanCrash()
	d.boot()
	bootID := d.getBootID()
	setUnknownFlags := func(h *host, flags ...string) {
		require.NoError(t, h.agent.Restart(d.Context, cluster.Program{Binary: filepath.Join(h.directory, "../start-node"), UnknownFlags: flags}))
	}
	for _, h := range d.hosts {
		setUnknownFlags(h, "allow-unsafe-vmms")
		d.WaitUntil("the check names the version", func() bool {
			output, err := h.tryProgram("drainless", "libvirt", "check")
			return err != nil && strings.Contains(output, refusal)
		})
	}
	d.host.requireVirshError(refusal, d.listMigrateArguments(d.getOtherHost().getURI())...)
	d.writeMarker("adopted")
	d.saveToFile(latestImagePath)
	d.host.requireVirshError(refusal, "restore", latestImagePath)
	d.host.requireVirshError(refusal, "start", d.name)
	setUnknownFlags(d.host)
	d.host.runVirsh("restore", latestImagePath)
	require.Equal(t, bootID, d.getBootID())
}
