//go:build libvirt

package libvirt

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestManual runs every sh block of docs/libvirt.md on host-0.
func TestManual(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	h := c.hosts[0]
	writeFile(t, filepath.Join(h.directory, "var/guest/disk.raw"), strings.Repeat("x", 1<<20))
	d := c.newDomain("database", "<devices><disk type='file'><source file='/var/guest/disk.raw'/><target dev='vdb' bus='virtio'/></disk>")
	d.define(h, removeElements(d.xml, "kernel", "initrd", "cmdline"))
	writeFile(t, filepath.Join(h.directory, "var/guest/hosts.txt"), "host-0\nhost-1\n")
	writeFile(t, filepath.Join(h.directory, "var/guest/patch-host"), "#!/bin/sh\n")
	page, err := os.ReadFile("../../docs/libvirt.md")
	require.NoError(t, err)
	// The test's hosts do not reboot, and two busy cores may need a long pause.
	script := "cd /var/guest\n"
	for _, match := range regexp.MustCompile("(?ms)^```sh\n(.*?)^```$").FindAllStringSubmatch(string(page), -1) {
		script += strings.Replace(match[1], "wave start", "wave start --no-reboot --health-period 1s --max-pause 2s", 1)
	}
	require.Contains(t, script, "wave start")
	command := h.newCommand(t.Context(), "sh", "-exc", script)
	command.Env = append(command.Env, slices.DeleteFunc(c.NewCommand(t.Context()).Env, func(entry string) bool { return !strings.HasPrefix(entry, "DRAINLESS_") })...)
	runProgram(t, command)
	require.GreaterOrEqual(t, c.GetVM(d.name).MigrationCount, uint32(2))
}
