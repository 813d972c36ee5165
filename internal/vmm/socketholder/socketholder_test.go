package socketholder

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
)

// The test has the roles of the agent and of QEMU.
const (
	testTimeout                                        = time.Minute
	requestGetFeatures, requestSetBase, requestGetBase = 1, 10, 11
)

type fixture struct {
	*testing.T
	config          DomainConfig
	link, agentPath string
	daemon          *exec.Cmd
	client          *Client
}

func newFixture(t *testing.T) *fixture {
	directory, err := os.MkdirTemp("", "holder-") //nolint:usetesting // The paths of sockets must be short.
	require.NoError(t, err)
	f := &fixture{T: t, link: filepath.Join(directory, "disk.sock"), agentPath: filepath.Join(directory, "0.sock"), daemon: exec.Command("sleep", "600")}
	f.config = DomainConfig{Directory: directory, PID: os.Getpid(), SocketsByLink: map[string]string{f.link: f.agentPath}, DaemonPIDPath: filepath.Join(directory, "driver.pid")}
	require.NoError(t, f.daemon.Start())
	t.Cleanup(func() {
		f.killDaemon()
		require.NoError(t, process.SignalRecorded(f.config.getPIDPath(), unix.SIGKILL))
		require.NoError(t, os.RemoveAll(directory))
	})
	require.NoError(t, os.WriteFile(f.config.DaemonPIDPath, []byte(strconv.Itoa(f.daemon.Process.Pid)), 0o600))
	f.startAgent()
	return f
}

func (f *fixture) killDaemon() { _, _ = f.daemon.Process.Kill(), f.daemon.Wait() }

func (f *fixture) startAgent() {
	descriptor, err := unix.PidfdOpen(os.Getpid(), 0)
	require.NoError(f, err)
	vmm := os.NewFile(uintptr(descriptor), "pidfd")
	defer vmm.Close()
	f.client, err = Connect(f.Context(), f.config, vmm)
	require.NoError(f, err)
	require.NoError(f, ReplaceLink(f.link, f.agentPath))
}

// killAgent returns once the holder has noticed it.
func (f *fixture) killAgent(sockets ...*net.UnixConn) {
	f.client.Close()
	for _, socket := range sockets {
		socket.Close()
	}
	require.Eventually(f, func() bool {
		target, _ := os.Readlink(f.link)
		return target == GetHolderPath(f.agentPath)
	}, testTimeout, time.Millisecond)
}

func (f *fixture) getStatus() Status {
	status, err := f.client.GetStatus()
	require.NoError(f, err)
	return status
}

func createConnection(t *testing.T) (vmm, agent *net.UnixConn) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	vmm, err = openSocket(pair[0])
	require.NoError(t, err)
	agent, err = openSocket(pair[1])
	require.NoError(t, err)
	require.NoError(t, vmm.SetDeadline(time.Now().Add(testTimeout)))
	t.Cleanup(func() { _, _ = vmm.Close(), agent.Close() })
	return vmm, agent
}

func sendRequest(t *testing.T, vmm net.Conn, code uint32, payload ...uint32) {
	require.NoError(t, binary.Write(vmm, binary.NativeEndian, append([]uint32{code, 1, uint32(4 * len(payload))}, payload...)))
}

func readReply(t *testing.T, vmm net.Conn) (payload []uint32) {
	var header [3]uint32
	require.NoError(t, binary.Read(vmm, binary.NativeEndian, &header))
	payload = make([]uint32, header[2]/4)
	require.NoError(t, binary.Read(vmm, binary.NativeEndian, payload))
	return payload
}

func requireDisconnect(t *testing.T, vmm net.Conn) {
	t.Helper()
	_, err := vmm.Read(make([]byte, 1))
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestAPausedDomainKeepsItsConnectionsUntilItResumes(t *testing.T) {
	f := newFixture(t)
	sharedVMM, shared := createConnection(t)
	inertVMM, inert := createConnection(t)
	f.client.ShareConnection(shared)
	require.NoError(t, f.client.ServeInert(inert))
	f.client.Pause()
	f.killAgent(shared, inert)
	sendRequest(t, inertVMM, requestSetBase, 3, 77)
	sendRequest(t, inertVMM, requestGetBase, 3, 0)
	require.Equal(t, []uint32{3, 77}, readReply(t, inertVMM))

	f.startAgent()
	require.Equal(t, Status{IsPaused: true, ConnectionCount: 2}, f.getStatus())
	f.client.Resume()
	requireDisconnect(t, sharedVMM)
	requireDisconnect(t, inertVMM)
}

func TestAnOrphanedConnectionEndsAtItsNextMessage(t *testing.T) {
	f := newFixture(t)
	vmm, agent := createConnection(t)
	f.client.ShareConnection(agent)
	f.client.Pause()
	f.killAgent(agent)
	sendRequest(t, vmm, requestGetFeatures)
	requireDisconnect(t, vmm)
}

func TestAReleasedSourceWaitsForTheNextAgent(t *testing.T) {
	f := newFixture(t)
	vmm, agent := createConnection(t)
	f.client.ShareConnection(agent)
	f.client.HandOver()
	f.killAgent(agent)
	f.killDaemon()
	sendRequest(t, vmm, requestGetFeatures)
	time.Sleep(3 * minStalledSampleCount * sampleInterval)
	f.startAgent()
	require.Equal(t, Status{IsPaused: true, ConnectionCount: 1}, f.getStatus())
	f.client.Resume()
	requireDisconnect(t, vmm)
}

func TestARunningDomainReconnectsToTheHolder(t *testing.T) {
	f := newFixture(t)
	vmm, agent := createConnection(t)
	f.client.ShareConnection(agent)
	f.killAgent(agent)
	requireDisconnect(t, vmm)
	reconnected, err := net.Dial("unix", f.link)
	require.NoError(t, err)
	defer reconnected.Close()
	require.NoError(t, reconnected.SetDeadline(time.Now().Add(testTimeout)))
	sendRequest(t, reconnected, requestGetFeatures)
	require.Len(t, readReply(t, reconnected), 2)

	f.startAgent()
	require.Equal(t, Status{ConnectionCount: 1}, f.getStatus())
	f.client.Resume()
	requireDisconnect(t, reconnected)
}

func TestAResumeKeepsAConnectionThatASuccessorHasInherited(t *testing.T) {
	f := newFixture(t)
	vmm, agent := createConnection(t)
	f.client.ShareConnection(agent)
	f.client.Pause()
	f.killAgent()
	f.startAgent()
	f.client.ShareConnection(agent)
	f.client.Resume()
	require.Equal(t, Status{ConnectionCount: 1}, f.getStatus())
	require.True(t, isConnected(vmm))
}

func TestOnlyTheEndOfLibvirtdEndsTheWaitForAFrozenAgent(t *testing.T) {
	f := newFixture(t)
	vmm, agent := createConnection(t)
	otherVMM, otherAgent := createConnection(t)
	f.client.ShareConnection(agent)
	f.client.ShareConnection(otherAgent)
	sendRequest(t, vmm, requestGetBase, 0, 0)
	time.Sleep(3 * minStalledSampleCount * sampleInterval)
	require.Equal(t, 2, f.getStatus().ConnectionCount)
	f.killDaemon()
	requireDisconnect(t, vmm)
	requireDisconnect(t, otherVMM)
}

func TestOnlyTheDomainsProcessIsAPeer(t *testing.T) {
	_, agent := createConnection(t)
	require.True(t, IsPeer(agent, os.Getpid()))
	require.False(t, IsPeer(agent, os.Getppid()))
	require.False(t, IsPeer(agent, 0))
}

// startRemovalHolder returns the agent's end of its pipe.
func startRemovalHolder(t *testing.T, agent *net.UnixConn) io.Closer {
	input, holderInput, err := os.Pipe()
	require.NoError(t, err)
	defer input.Close()
	socket, err := agent.File()
	require.NoError(t, err)
	defer socket.Close()
	require.NoError(t, launcher.Start(t.Context(), newCommand(removalHolderName, "1"), listInheritedFiles(input, socket)))
	require.NoError(t, agent.Close())
	return holderInput
}

func TestAStopThatWaitsForAKilledAgentFailsWithoutADisconnect(t *testing.T) {
	vmm, agent := createConnection(t)
	pipe := startRemovalHolder(t, agent)
	sendRequest(t, vmm, requestGetBase, 0, 0)
	require.NoError(t, pipe.Close())
	require.Empty(t, readReply(t, vmm))
	requireDisconnect(t, vmm)
}

func TestARemovalHolderEndsWithAnIdleAgent(t *testing.T) {
	vmm, agent := createConnection(t)
	require.NoError(t, startRemovalHolder(t, agent).Close())
	requireDisconnect(t, vmm)
}
