package host

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/agent/replacement"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/fault"
	"drainless/internal/vmm/libvirt/domainxml"
)

var replacementSteps = []replacement.Step{
	replacement.StepOffered, replacement.StepPrepared, replacement.StepSuspended, replacement.StepReceived,
	replacement.StepAbandoned, replacement.StepPassed, replacement.StepCommitted,
}

// replacementFixture replaces the agents of a LoadedFixture.
type replacementFixture struct {
	*clustertest.LoadedFixture
	// actions maps a replacement.Step to the function that runs when an agent next reaches it.
	actions sync.Map
}

func startReplacementFixture(t *testing.T) *replacementFixture {
	c := &replacementFixture{LoadedFixture: clustertest.StartLoaded(t, cluster.Config{})}
	for _, host := range []string{"host-0", "host-1"} {
		require.NoError(t, fault.SubscribeReplacementSteps(t.Context(), c.GetNode(host).RuntimeDirectory, func(step string) {
			if action, exists := c.actions.LoadAndDelete(replacement.Step(step)); exists {
				action.(func())()
			}
		}))
	}
	return c
}

// waitForOneAgent returns once host has one process, which a controller knows and a successor can reach.
func (c *replacementFixture) waitForOneAgent(host *cluster.Node) {
	c.WaitUntil("one agent serves", func() bool {
		if host.GetSuccessorPID() != 0 || host.GetPID() == 0 {
			return false
		}
		socket, err := net.Dial("unixpacket", host.RuntimeDirectory+"/replacement.sock")
		return err == nil && socket.Close() == nil && c.GetHost(host.Name).IsConnected
	})
}

var unstoppedStatePattern = regexp.MustCompile(`(?m)^State:\s+[RSD]`)

func hasUnstoppedThread(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)) // The pattern is valid.
	for _, path := range paths {
		if contents, err := os.ReadFile(path); err == nil && unstoppedStatePattern.Match(contents) {
			return true
		}
	}
	return false
}

// signalAtStep replaces host's agent, and signals one of the two processes at step.
func (c *replacementFixture) signalAtStep(host *cluster.Node, step replacement.Step, isSuccessor bool, signal syscall.Signal) error {
	predecessorPID, signalled := host.GetPID(), make(chan struct{})
	c.actions.Store(step, func() {
		defer close(signalled)
		pid := predecessorPID
		if isSuccessor {
			if pid = host.GetSuccessorPID(); pid == 0 {
				pid = host.GetPID() // The predecessor has exited.
			}
		}
		_ = syscall.Kill(pid, signal) // The predecessor may have exited before the last step.
		// SIGSTOP is asynchronous, so the agent could otherwise go past step before it stops.
		for signal == syscall.SIGSTOP && hasUnstoppedThread(pid) && c.Context.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	})
	err := host.Replace(c.Context)
	c.WaitForSignal("the agent is signalled at "+string(step), signalled)
	c.waitForOneAgent(host)
	return err
}

// finishAndCheck is FinishAndCheck after agents have been killed.
func (c *replacementFixture) finishAndCheck() {
	for _, host := range []string{"host-0", "host-1"} {
		c.GetNode(host).ResetCrashCount()
	}
	require.Empty(c.T, c.FinishAndCheck().LostGuests)
}

func countLogLines(t *testing.T, host *cluster.Node, text string) int {
	log, err := os.ReadFile(host.LogPath)
	require.NoError(t, err)
	return strings.Count(string(log), text)
}

func TestReplacementKeepsConnectionsAndAppliesSettings(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-0")
	for _, rack := range []string{"first", "second", "third"} {
		previousPID := host.GetPID()
		require.NoError(t, host.Replace(c.Context, "--label=rack="+rack))
		require.NotEqual(t, previousPID, host.GetPID())
		c.WaitUntil("the controller has the label", func() bool { return c.GetHost(host.Name).Labels["rack"] == rack })
		c.RequireProgress()
	}
	require.Equal(t, 3, countLogLines(t, host, "disk_count=1 "))
	require.Zero(t, countLogLines(t, host, "must reconnect"))
	c.MigrateAndWait("host-1")
	c.MigrateAndWait("host-0")
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestBadSettingsLeaveTheAgentServing(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host, other := c.GetNode("host-0"), c.GetNode("host-1")
	pid := host.GetPID()
	expectedErrors := map[string]string{
		"--max-pause=-1s":                               "expected a positive duration",
		"--listen=" + other.Address:                     "address already in use",
		"--metrics-listen=" + other.Address:             "address already in use",
		"--pki-directory=" + other.CredentialsDirectory: `it belongs to host "host-0"`,
		"--runtime-directory=" + t.TempDir():            "no running agent can be replaced",
	}
	if _, err := os.Stat(domainxml.SocketDirectory); err != nil {
		expectedErrors["--libvirt-uri=qemu+tls://host-0/system"] = "needs the directory"
	}
	for flag, expectedError := range expectedErrors {
		require.ErrorContains(t, host.Replace(c.Context, flag), expectedError)
		require.Equal(t, pid, host.GetPID())
	}
	require.Zero(t, countLogLines(t, host, "passing the guests"))
	c.MigrateAndWait("host-1")
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestReplacementThroughASymbolicLinkKeepsConnections(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-0")
	linkPath := filepath.Join(filepath.Dir(host.RuntimeDirectory), "link")
	require.NoError(t, os.Symlink(host.RuntimeDirectory, linkPath))
	require.NoError(t, host.Replace(c.Context, "--runtime-directory="+linkPath))
	c.RequireProgress()
	require.Zero(t, countLogLines(t, host, "must reconnect"))
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestRuntimeDirectoryMayBeALinkToAPathTooLongForSockets(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-0")
	targetPath := filepath.Join(filepath.Dir(host.RuntimeDirectory), strings.Repeat("x", 80))
	// The exchange leaves the running agent no moment without its directory.
	require.NoError(t, os.Symlink(targetPath, targetPath))
	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, host.RuntimeDirectory, unix.AT_FDCWD, targetPath, unix.RENAME_EXCHANGE))
	require.NoError(t, host.Replace(c.Context))
	c.RequireProgress()
	c.MigrateAndWait("host-1")
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestReplacementByABindMountTooLongForSocketsIsRefused(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-0")
	// Only the socket for the replacement itself fits.
	mountPath := (host.RuntimeDirectory + strings.Repeat("x", 88))[:88]
	require.NoError(t, os.Mkdir(mountPath, 0o700))
	if err := unix.Mount(host.RuntimeDirectory, mountPath, "", unix.MS_BIND, ""); errors.Is(err, unix.EPERM) {
		t.Skip("mounting needs CAP_SYS_ADMIN")
	}
	err := host.Replace(c.Context, "--runtime-directory="+mountPath)
	require.NoError(t, unix.Unmount(mountPath, unix.MNT_DETACH))
	require.ErrorContains(t, err, "--runtime-directory is too long")
	c.RequireProgress()
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

// Each file becomes unusable after the successor's checks, and a host's file becomes usable again once the successor has failed on it.
func TestErrorsAfterTheCommitPointLeaveTheSuccessorServing(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-0")
	for index, name := range []string{"floors", "boot", fmt.Sprintf("records/%x", c.GetVM(clustertest.VMName).Spec.Id)} {
		path := filepath.Join(host.RuntimeDirectory, name)
		failureCount := countLogLines(t, host, "start has failed")
		c.actions.Store(replacement.StepSuspended, func() {
			assert.NoError(t, errors.Join(os.Rename(path, path+".saved"), os.Mkdir(path, 0o700)))
		})
		replaced := make(chan error, 1)
		go func() { replaced <- host.Replace(c.Context) }()
		if isHostFile := index < 2; isHostFile {
			c.WaitUntil("the successor fails on "+name, func() bool { return countLogLines(t, host, "start has failed") > failureCount })
			require.NoError(t, unix.Renameat2(unix.AT_FDCWD, path+".saved", unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
		}
		require.NoError(t, <-replaced)
		c.waitForOneAgent(host)
		c.RequireProgress()
	}
	c.MigrateAndWait("host-1")
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestFrozenSuccessorIsKilled(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-0")
	pid := host.GetPID()
	require.Error(t, c.signalAtStep(host, replacement.StepReceived, true, syscall.SIGSTOP))
	require.Equal(t, pid, host.GetPID())
	c.RequireProgress()
	require.NoError(t, host.Replace(c.Context))
	c.RequireProgress()
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestPredecessorThatFreezesAfterTheCommitIsKilled(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	host := c.GetNode("host-0")
	pid := host.GetPID()
	_ = c.signalAtStep(host, replacement.StepPassed, false, syscall.SIGSTOP) // Its exit code is that of the kill.
	require.NotEqual(t, pid, host.GetPID())
	c.MigrateAndWait("host-1")
	require.Empty(t, c.FinishAndCheck().LostGuests)
}

func TestKillAtEachStepLeavesOneAgent(t *testing.T) {
	t.Parallel()
	for name, isSuccessor := range map[string]bool{"predecessor": false, "successor": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startReplacementFixture(t)
			host := c.GetNode("host-0")
			for _, step := range replacementSteps {
				host.ResetCrashCount()
				_ = c.signalAtStep(host, step, isSuccessor, syscall.SIGKILL) // Either agent may be the one that serves.
				c.RequireProgress()
			}
			c.MigrateAndWait("host-1")
			c.finishAndCheck()
		})
	}
}

// The attempt is held at a phase until the agent is killed, so the replacement waits out its timeouts.
func TestKillAtEachStepDuringAMigration(t *testing.T) {
	t.Parallel()
	phases := []fault.Phase{fault.PhasePrecopy, fault.PhasePaused, fault.PhaseCommit}
	for index, step := range replacementSteps {
		t.Run(string(step), func(t *testing.T) {
			t.Parallel()
			c := startReplacementFixture(t)
			for _, hostName := range []string{"host-0", "host-1"} {
				for offset, isSuccessor := range []bool{true, false} {
					if c.GetVM(clustertest.VMName).Host != "host-0" {
						c.MigrateAndWait("host-0")
					}
					c.killDuringMigration(c.GetNode(hostName), phases[(index+offset)%len(phases)], step, isSuccessor)
				}
			}
			c.finishAndCheck()
		})
	}
}

func (c *replacementFixture) killDuringMigration(host *cluster.Node, phase fault.Phase, step replacement.Step, isSuccessor bool) {
	reached, killed := make(chan struct{}), make(chan struct{})
	c.OnPhase(phase, func() {
		close(reached)
		<-killed
	})
	id := c.StartMigration("host-1", time.Minute)
	c.WaitForSignal("the attempt is held", reached)
	_ = c.signalAtStep(host, step, isSuccessor, syscall.SIGKILL) // Either agent may be the one that serves.
	close(killed)
	c.waitForEnd(id)
	c.WaitForGuestCount(1)
	c.RequireProgress()
}

func (c *replacementFixture) waitForEnd(id uint64) (migration *apiv1.Migration) {
	c.WaitUntil("the attempt has ended", func() bool {
		var err error
		migration, err = c.Operator.GetMigration(c.Context, &apiv1.GetMigrationRequest{Id: id})
		require.NoError(c.T, err)
		return migration.EndUnixNs != 0
	})
	return migration
}

func TestReplacementWaitsForAnOpenAttempt(t *testing.T) {
	t.Parallel()
	c := startReplacementFixture(t)
	reached, prepared := make(chan struct{}), make(chan struct{})
	c.actions.Store(replacement.StepPrepared, func() { close(prepared) })
	c.OnPhase(fault.PhasePrecopy, func() {
		close(reached)
		<-prepared
	})
	id := c.StartMigration("host-1", time.Minute)
	c.WaitForSignal("the attempt is held", reached)
	startTime := time.Now()
	require.NoError(t, c.GetNode("host-0").Replace(c.Context))
	duration := time.Since(startTime)
	if migration := c.waitForEnd(id); migration.State != apiv1.MigrationState_MIGRATION_STATE_COMPLETED {
		// The agent waits for 5 s, and then aborts the attempt.
		require.Greater(t, duration, 5*time.Second, migration.Reason)
		require.Contains(t, migration.Reason, "the agent is being replaced")
	}
	require.Empty(t, c.FinishAndCheck().LostGuests)
}
