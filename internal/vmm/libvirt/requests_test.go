package libvirt

import (
	"encoding/json"
	"io"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm"
	"drainless/internal/vmm/libvirt/gate"
	"drainless/internal/vmm/libvirt/hostapi"
)

// stalledConn never returns io.EOF, like a connection whose reader has not been scheduled since the agent has thawed.
type stalledConn struct {
	*net.UnixConn
	reader io.Reader
}

func (c stalledConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// idleDisks has the methods that a grant calls.
type idleDisks struct {
	vmm.Disks
	onGrant func()
}

func (idleDisks) DeferHolds(bool) {}
func (d idleDisks) BeginResume()  { d.onGrant() }

func TestAnArrivalKeepsOnlyAGrantThatItsCallerGets(t *testing.T) {
	for _, disconnectTime := range []string{"never", "before the grant", "before the reply"} {
		t.Run(disconnectTime, func(t *testing.T) {
			descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
			require.NoError(t, err)
			agentEnd, callerEnd := os.NewFile(uintptr(descriptors[0]), "agent"), os.NewFile(uintptr(descriptors[1]), "caller")
			defer callerEnd.Close()
			conn, err := net.FileConn(agentEnd)
			require.NoError(t, err)
			require.NoError(t, agentEnd.Close())
			if disconnectTime == "before the grant" {
				require.NoError(t, callerEnd.Close())
			}
			disks := idleDisks{onGrant: func() {
				if require.NotEqual(t, "before the grant", disconnectTime); disconnectTime == "before the reply" {
					require.NoError(t, callerEnd.Close())
				}
			}}

			d, request := New(Config{}), hostapi.Request{Operation: hostapi.Acquire, VMID: 1, PID: os.Getpid()}
			i := &instance{driver: d, pid: request.PID, config: vmm.Config{Spec: &apiv1.VmSpec{Id: request.VMID}, Directory: t.TempDir(), Disks: disks}}
			d.instances[i.config.Directory], i.saved.IsIncoming = i, true
			require.Equal(t, gate.Wait, i.saved.Gate.Request())
			i.saved.Gate.Open()
			require.NoError(t, i.saveState())

			reader, writer := io.Pipe()
			defer writer.Close()
			go func() { _ = json.NewEncoder(writer).Encode(request) }()
			hostapi.ServeConnection(stalledConn{conn.(*net.UnixConn), reader}, d.handleRequest)
			saved, err := loadState(i.config.Directory)
			require.NoError(t, err)
			require.Equal(t, disconnectTime == "never", saved.Gate.HasGranted)
			require.Equal(t, saved.Gate.HasGranted, i.saved.Gate.HasGranted)
			require.False(t, i.isArrivalGrantUnsent)
		})
	}
}
