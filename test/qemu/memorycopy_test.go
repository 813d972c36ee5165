//go:build qemu

package qemu

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/testing/fault"
)

var comparisonCount = flag.Int("memory-comparisons", 4, "migrations in TestDestinationHasTheMemoryOfTheSource")

func (v *testVM) mapGuestMemory(host string) []byte {
	file := v.openGuestMemory(host)
	defer file.Close()
	memory, err := unix.Mmap(int(file.Fd()), 0, v.selectMemoryMiB(linuxMemoryMiB)<<20, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(v.t, err)
	return memory
}

// openGuestMemory opens the RAM of the only QEMU on host.
func (v *testVM) openGuestMemory(host string) *os.File {
	directories := v.listCopyDirectories(host)
	require.Len(v.t, directories, 1)
	pid, err := os.ReadFile(filepath.Join(directories[0], "qemu.pid"))
	require.NoError(v.t, err)
	paths, _ := filepath.Glob(filepath.Join("/proc", strings.TrimSpace(string(pid)), "fd", "*")) // The pattern is valid.
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.Contains(target, "memory-backend-memfd") {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			require.NoError(v.t, err)
			return file
		}
	}
	require.FailNow(v.t, "QEMU has no descriptor of its RAM", host)
	return nil
}

// listDifferingPages returns the offset of each such page, with the number of bytes that differ.
func (v *testVM) listDifferingPages() (differences []string) {
	const pageBytes = 4096
	first, second := v.mapGuestMemory("host-0"), v.mapGuestMemory("host-1")
	for offset := 0; offset < len(first); offset += pageBytes {
		if bytes.Equal(first[offset:offset+pageBytes], second[offset:offset+pageBytes]) {
			continue
		}
		byteCount := 0
		for index := offset; index < offset+pageBytes; index++ {
			if first[index] != second[index] {
				byteCount++
			}
		}
		differences = append(differences, fmt.Sprintf("%#x:%d", offset, byteCount))
	}
	require.NoError(v.t, unix.Munmap(first))
	require.NoError(v.t, unix.Munmap(second))
	return differences
}

func (v *testVM) isLoaded(host string) bool {
	directories := v.listCopyDirectories(host)
	if len(directories) == 0 {
		return false
	}
	m, err := dialMonitor(directories[0])
	if err != nil {
		return false
	}
	defer m.socket.Close()
	var migration struct{ Status string }
	return m.execute("query-migrate", "{}", &migration) == nil && migration.Status == "completed"
}

// A guest notices only a few of its stale pages, so this compares all of them before Commit.
func TestDestinationHasTheMemoryOfTheSource(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, c *testCluster) {
		v := c.createLinuxVM(4, "")
		v.waitForBootCount(1)
		v.startFio(4)
		// The source does not receive Loaded, so neither copy runs.
		setLoadedHeld := func(source string, isHeld bool) {
			assert.NoError(t, c.GetNode(source).UpdateFaults(t.Context(), func(settings *fault.Settings) {
				settings.Links = []fault.LinkFault{{Peer: getOtherHost(source), IsPartitioned: isHeld}}
			}))
		}
		for _, host := range []string{"host-0", "host-1"} {
			require.NoError(t, c.GetNode(host).SubscribePhases(t.Context(), []fault.Phase{fault.PhasePaused}, func(fault.PhaseEvent) { setLoadedHeld(host, true) }))
		}
		for index := range *comparisonCount {
			destination := getOtherHost(v.getVM().Host)
			waitUntil(t, "the old copy is removed", func() bool { return len(v.listCopyDirectories(destination)) == 0 })
			id := v.startMigration(heldPauseOptions)
			waitUntil(t, "the destination is loaded", func() bool { return v.isLoaded(destination) })
			if differences := v.listDifferingPages(); len(differences) > 0 {
				t.Errorf("migration %d: %d pages differ: %.300s", index, len(differences), fmt.Sprint(differences))
			}
			setLoadedHeld(getOtherHost(destination), false)
			v.requireCompleted(id)
		}
		v.stopWorkload()
	})
}
