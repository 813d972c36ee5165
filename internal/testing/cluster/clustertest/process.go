package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// FindGuestPID returns the one guest process besides knownPIDs, or zero. It may be called from any goroutine.
func (c *Fixture) FindGuestPID(knownPIDs ...int) int {
	pids, err := c.ListGuestPIDs()
	pids = slices.DeleteFunc(pids, func(pid int) bool { return slices.Contains(knownPIDs, pid) })
	if !assert.NoError(c.T, err) || !assert.Len(c.T, pids, 1) {
		return 0
	}
	return pids[0]
}

// IsStopped reports whether a signal has stopped the process.
// IsStopped reports whether SIGSTOP has reached every thread of pid.
func IsStopped(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	return !slices.ContainsFunc(paths, func(path string) bool {
		status, err := os.ReadFile(path)
		return err != nil || !strings.Contains(string(status), "State:\tT")
	})
}

// FreezeProcess returns once the process has stopped. It may be called from any goroutine.
func FreezeProcess(t *testing.T, pid int) {
	if assert.Positive(t, pid) && assert.NoError(t, syscall.Kill(pid, syscall.SIGSTOP)) {
		assert.Eventually(t, func() bool { return IsStopped(pid) }, WaitTimeout, PollInterval)
	}
}

// ThawProcess continues a stopped process.
func ThawProcess(t *testing.T, pid int) {
	require.Positive(t, pid)
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
}
