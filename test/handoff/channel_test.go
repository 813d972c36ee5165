package handoff

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

// shutDownChannel ends one of the connections on which the agent pid sends memory to destination, and reports whether it has any.
func shutDownChannel(t *testing.T, pid int, destination *cluster.Node) bool {
	const channelUnsentBytes = 1 << 20 // No other connection to a host has this TCP_NOTSENT_LOWAT.
	process, err := procfs.NewProc(pid)
	require.NoError(t, err)
	descriptors, err := process.FileDescriptors()
	require.NoError(t, err)
	pidfd, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	defer unix.Close(pidfd)
	for _, descriptor := range descriptors {
		if socket, err := unix.PidfdGetfd(pidfd, int(descriptor), 0); err == nil {
			limit, _ := unix.GetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
			address, _ := unix.Getpeername(socket)
			peer, isTCP := address.(*unix.SockaddrInet4)
			isShutDown := limit == channelUnsentBytes && isTCP && strings.HasSuffix(destination.Address, fmt.Sprint(":", peer.Port)) && unix.Shutdown(socket, unix.SHUT_RDWR) == nil
			if require.NoError(t, unix.Close(socket)); isShutDown {
				return true
			}
		}
	}
	return false
}

func TestFaultsInEachRoundOfAMigrationWithChannels(t *testing.T) {
	for _, roundNumber := range []uint32{1, 2} {
		t.Run(fmt.Sprint("round ", roundNumber), func(t *testing.T) {
			t.Parallel()
			c := &clustertest.LoadedFixture{Fixture: clustertest.StartFixture(t, cluster.Config{EnableFaults: true, HistoryDirectory: t.TempDir()})}
			c.RunCommand("vm", "create", clustertest.VMName, "--host", "host-0", "--vmm", "standin", "--memory", "256MiB", "--disk-size", "16MiB", "--iops", "500", "--dirty-rate", "48MiB")
			restartAgent := func(name string, stop func(*cluster.Node)) {
				stop(c.GetNode(name))
				c.WaitUntil("the agent is disconnected", func() bool { return !c.GetHost(name).IsConnected })
				require.NoError(t, c.GetNode(name).Start(c.Context))
				c.WaitUntil("the agent is connected", func() bool { return c.GetHost(name).IsConnected })
			}
			freezeAgent := func(name string) {
				require.NoError(t, c.GetNode(name).Signal(syscall.SIGSTOP))
				time.Sleep(500 * time.Millisecond)
				require.NoError(t, c.GetNode(name).Signal(syscall.SIGCONT))
			}
			var migration *apiv1.Migration
			for name, injectFault := range map[string]func(source, destination string, isOpen func() bool){
				"kill the source":           func(source, _ string, _ func() bool) { restartAgent(source, (*cluster.Node).Kill) },
				"kill the destination":      func(_, destination string, _ func() bool) { restartAgent(destination, (*cluster.Node).Kill) },
				"terminate the source":      func(source, _ string, _ func() bool) { restartAgent(source, (*cluster.Node).Terminate) },
				"terminate the destination": func(_, destination string, _ func() bool) { restartAgent(destination, (*cluster.Node).Terminate) },
				"freeze the source":         func(source, _ string, _ func() bool) { freezeAgent(source) },
				"freeze the destination":    func(_, destination string, _ func() bool) { freezeAgent(destination) },
				"cut off the hosts": func(source, destination string, _ func() bool) {
					c.PartitionNode(source, destination)
					c.PartitionNode(destination, source)
					time.Sleep(500 * time.Millisecond)
					c.PartitionNode(source)
					c.PartitionNode(destination)
				},
				"end one channel": func(source, destination string, isOpen func() bool) {
					require.True(t, shutDownChannel(t, c.GetNode(source).GetPID(), c.GetNode(destination)) || !isOpen() || migration.Progress == nil, "the source has no channel")
				},
			} {
				source, destination := "host-0", "host-1"
				if c.GetVM(clustertest.VMName).Host == destination {
					source, destination = destination, source
				}
				response, err := c.Operator.MigrateVm(c.Context, &apiv1.MigrateVmRequest{
					Name: clustertest.VMName, Destination: destination, MaxAttemptCount: 1,
					Options: &apiv1.HandoffOptions{MaxPauseNs: int64(time.Second), BandwidthBytesPerSecond: 100 << 20},
				})
				require.NoError(t, err)
				migration = response.Attempts[0]
				isOpen := func() bool {
					migration, err = c.Operator.GetMigration(c.Context, &apiv1.GetMigrationRequest{Id: migration.Id})
					require.NoError(t, err)
					return !apiclient.IsFinal(migration.State)
				}
				c.WaitUntil("the round has begun", func() bool { return !isOpen() || migration.Progress.GetRoundNumber() >= roundNumber })
				t.Logf("%s at %v", name, migration.Progress)
				injectFault(source, destination, isOpen)
				c.WaitUntil("the attempt has ended", func() bool { return !isOpen() })
				t.Logf("%s: %s", migration.State, migration.Reason)
				c.RequireProgress()
				c.WaitForGuestCount(1)
			}
			require.Empty(t, c.FinishAndCheck().LostGuests)
		})
	}
}
