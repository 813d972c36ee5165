package socketholder

import (
	"encoding/json"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/virtio/vhostuser"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/pidfile"
)

// libvirt can save a domain at any time, and QEMU 11.1 crashes if a disk is then disconnected. So a domain's
// holder lives as long as its QEMU, has every connection, and keeps the disks connected without an agent:
//
//   - It serves the inert connections. A paused QEMU that reconnects starts its disks, and does not stop
//     them for a save, so no device may run on such a connection.
//   - When the agent ends, it keeps the connections of a paused domain, and accepts the reconnects of a running one.
const (
	domainHolderName = "drainless-domain-holder"
	sampleInterval   = 20 * time.Millisecond
	// minStalledSampleCount tells a frozen agent from a busy one.
	minStalledSampleCount = 5
)

// The descriptors that a domain's holder inherits. One listener for each link follows.
const (
	controlDescriptor = firstDescriptor + iota
	vmmDescriptor
	firstListenerDescriptor
)

// operation is the one byte of a packet from the agent. A holder outlives an upgrade, so the values never change.
type operation byte

const (
	// operationShare and operationServe have a connection.
	operationShare operation = iota + 1
	operationServe
	operationPause
	operationResume
	// operationGetStatus is answered with a Status, as JSON.
	operationGetStatus
	operationHandOver
)

// Status is the state of a domain's holder.
type Status struct {
	// IsPaused is true from Client.Pause until Client.Resume, also of an earlier agent.
	IsPaused bool
	// ConnectionCount counts the connections on which QEMU has begun its handshake.
	ConnectionCount int
}

// role says who answers QEMU on a connection.
type role uint8

const (
	// roleShared is answered by the connected agent, roleInert by the holder, and roleOrphaned by at most an agent's successor.
	roleShared role = iota
	roleInert
	roleOrphaned
)

type connection struct {
	socket *net.UnixConn
	role   role
}

type domainHolder struct {
	config DomainConfig

	mutex    sync.Mutex
	isPaused bool
	// isHandedOver keeps QEMU waiting at the start of a disk, and thus before that of its vCPUs.
	isHandedOver bool
	// connections is keyed by the socket's inode.
	connections map[uint64]*connection
}

func runDomainHolder(encodedConfig string) {
	h := &domainHolder{connections: map[uint64]*connection{}}
	control, err := net.FileListener(os.NewFile(controlDescriptor, "control"))
	if err != nil || json.Unmarshal([]byte(encodedConfig), &h.config) != nil || pidfile.RecordSelf(h.config.getPIDPath()) != nil {
		return
	}
	for index := range len(h.config.SocketsByLink) {
		listener, err := net.FileListener(os.NewFile(uintptr(firstListenerDescriptor+index), "disk"))
		if err != nil {
			return
		}
		go acceptConnections(listener, func(socket *net.UnixConn) { go h.serveReconnect(socket) })
	}
	go acceptConnections(control, h.serveAgent)
	if vmm, err := process.WrapPidfd(vmmDescriptor); err == nil {
		_ = process.WaitForExit(vmm) // The agent replaces a holder that ends early.
	}
}

func acceptConnections(listener net.Listener, serve func(*net.UnixConn)) {
	for {
		if conn, err := listener.Accept(); err == nil {
			serve(conn.(*net.UnixConn))
		} else {
			time.Sleep(sampleInterval)
		}
	}
}

func (h *domainHolder) serveReconnect(socket *net.UnixConn) {
	if IsPeer(socket, h.config.PID) && WaitForMessage(socket) == nil {
		h.addConnection(socket, roleInert)
	} else {
		socket.Close()
	}
}

// serveAgent serves one agent at a time, so that the next one finds the effects of its end.
func (h *domainHolder) serveAgent(agent *net.UnixConn) {
	defer agent.Close()
	for err := error(nil); err == nil; {
		err = h.handleOperation(agent)
	}
	for link, agentPath := range h.config.SocketsByLink {
		if target, _ := os.Readlink(link); target == agentPath { // Otherwise it belongs to a later instance.
			_ = ReplaceLink(link, GetHolderPath(agentPath)) // QEMU then waits for the next agent.
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, c := range h.connections {
		if c.role != roleShared {
			continue
		}
		// The agent of a running guest may have left a request without its reply.
		if c.role = roleOrphaned; !h.isPaused {
			c.socket.Close()
		}
	}
}

func (h *domainHolder) handleOperation(agent *net.UnixConn) error {
	var packet [1]byte
	rights := make([]byte, unix.CmsgSpace(4))
	packetBytes, rightsBytes, _, _, err := agent.ReadMsgUnix(packet[:], rights)
	if err != nil || packetBytes == 0 {
		return io.EOF
	}
	switch next := operation(packet[0]); next {
	case operationShare, operationServe:
		if socket := openPassedSocket(rights[:rightsBytes]); socket != nil && next == operationServe {
			h.addConnection(socket, roleInert)
		} else if socket != nil {
			h.addConnection(socket, roleShared)
		}
	case operationPause, operationResume, operationHandOver:
		h.setRunState(next)
	case operationGetStatus:
		_ = json.NewEncoder(agent).Encode(h.getStatus()) // Packets may follow those of an agent that has ended.
	}
	return nil
}

func openPassedSocket(rights []byte) (socket *net.UnixConn) {
	if messages, _ := unix.ParseSocketControlMessage(rights); len(messages) == 1 {
		if descriptors, _ := unix.ParseUnixRights(&messages[0]); len(descriptors) == 1 {
			socket, _ = openSocket(descriptors[0]) // Without descriptors, the connection is not held.
		}
	}
	return socket
}

func (h *domainHolder) addConnection(socket *net.UnixConn, initialRole role) {
	var file unix.Stat_t
	_ = useDescriptor(socket, func(descriptor int) { _ = unix.Fstat(descriptor, &file) }) // Neither fails for an open socket.
	added := &connection{socket: socket, role: initialRole}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if previous := h.connections[file.Ino]; previous != nil {
		previous.socket.Close()
	}
	h.connections[file.Ino] = added
	go func() {
		if initialRole == roleInert {
			_ = vhostuser.ServeInert(socket) // QEMU reconnects after any error.
		} else {
			h.watchConnection(added)
		}
		socket.Close()
		h.mutex.Lock()
		defer h.mutex.Unlock()
		maps.DeleteFunc(h.connections, func(_ uint64, other *connection) bool { return other == added })
	}()
}

// watchConnection returns once the holder's descriptor would only keep QEMU waiting.
//
// If libvirtd ends while QEMU waits for a frozen agent, QEMU must finish libvirtd's command at once. The next
// libvirtd would take the late reply for that of its own command, and kill the domain.
func (h *domainHolder) watchConnection(c *connection) {
	for WaitForMessage(c.socket) == nil {
		daemonPID := 0
		for sampleCount := 0; hasUnreadMessage(c.socket); sampleCount++ {
			h.mutex.Lock()
			isHandedOver, isOrphaned := h.isHandedOver, c.role == roleOrphaned
			h.mutex.Unlock()
			switch {
			case isHandedOver:
			case isOrphaned:
				return
			case sampleCount == 1:
				daemonPID = process.ReadLivePID(h.config.DaemonPIDPath)
			case sampleCount >= minStalledSampleCount && (daemonPID == 0 || process.ReadLivePID(h.config.DaemonPIDPath) != daemonPID):
				h.endSharedConnections()
			}
			time.Sleep(sampleInterval)
		}
	}
}

func (h *domainHolder) endSharedConnections() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, c := range h.connections {
		if c.role == roleShared {
			endConnection(c.socket)
		}
	}
}

// setRunState leaves only the agent's connections at a resume, so that QEMU reconnects the others to the agent.
func (h *domainHolder) setRunState(next operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isPaused = next != operationResume
	h.isHandedOver = h.isPaused && (h.isHandedOver || next == operationHandOver)
	for _, c := range h.connections {
		if !h.isPaused && c.role != roleShared {
			c.socket.Close()
		}
	}
}

func (h *domainHolder) getStatus() Status {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	connected := slices.DeleteFunc(slices.Collect(maps.Values(h.connections)), func(c *connection) bool { return !isConnected(c.socket) })
	return Status{IsPaused: h.isPaused, ConnectionCount: len(connected)}
}
