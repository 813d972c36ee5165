// Package replacement is the protocol by which a running agent, the predecessor, passes its
// sockets and the runtime directory's lock to a new process, the successor.
//
//	successor                      predecessor
//	-- Request ---------------->
//	<------------------ Offer --   the listening sockets
//	-- Ready ------------------>   the settings work, and the store links are open
//	<--------------- Disk ... --   the devices are suspended
//	<-------------------- End --
//	-- Received --------------->
//	<------------------- Lock --   the commit point; the predecessor exits
//
// Invariants:
//   - The successor changes nothing and reads no passed socket before it has the lock.
//   - The predecessor changes no record, disk or guest memory after Received.
//   - The service manager learns of the successor before that has the lock, so every
//     exit that leaves no agent is the exit of the unit's main process.
package replacement

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/rawsocket"
	"drainless/internal/virtio/vhostuser"
)

// ProtocolVersion changes when a process of the previous version would misread a message.
const ProtocolVersion = 1

const (
	socketFileName = "replacement.sock"
	// maxPacketBytes and maxPacketFDCount are within the kernel's limits for one packet.
	maxPacketBytes   = 64 << 10
	maxPacketFDCount = 250
	// The first byte of a packet says whether another one continues its message.
	markerLast, markerContinued = 0, 1
	notifySocketVariable        = "NOTIFY_SOCKET"
)

// Step is a point of the protocol, at which a test can hold or kill either process.
type Step string

// The steps in their order.
const (
	StepOffered   Step = "offered"
	StepPrepared  Step = "prepared"
	StepSuspended Step = "suspended"
	StepReceived  Step = "received"
	StepAbandoned Step = "abandoned"
	StepPassed    Step = "passed"
	StepCommitted Step = "committed"
)

// StepHook is called at each Step, which waits for it. It may be nil.
type StepHook func(Step)

func (h StepHook) reachStep(step Step) {
	if h != nil {
		h(step)
	}
}

type messageKind string

const (
	kindRequest  messageKind = "request"
	kindOffer    messageKind = "offer"
	kindReady    messageKind = "ready"
	kindDisk     messageKind = "disk"
	kindEnd      messageKind = "end"
	kindReceived messageKind = "received"
	kindLock     messageKind = "lock"
	kindRefusal  messageKind = "refusal"
)

// Offer is what the successor must be able to do, because the predecessor can.
type Offer struct {
	RecordFormatVersion uint32
	// ReachableCopies are the directories of the copies whose disks all have a quorum.
	ReachableCopies []string
	HasController   bool
	// GrantPublicKey is empty if the predecessor does not report it.
	GrantPublicKey []byte
}

// Disk is the connection of one disk to its VMM.
type Disk struct {
	CopyPath string
	Slot     int
	State    vhostuser.ConnectionState
	FDs      []int `json:"-"`
}

type message struct {
	Kind messageKind
	// Version and IsSupervised belong to a request.
	Version      int  `json:",omitzero"`
	IsSupervised bool `json:",omitzero"`
	// ListenAddresses name the descriptors of an offer.
	ListenAddresses []string `json:",omitzero"`
	Offer           *Offer   `json:",omitzero"`
	Disk            *Disk    `json:",omitzero"`
	Reason          string   `json:",omitzero"`
}

func getSocketAddress(runtimeDirectory string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixpacket", Name: filepath.Join(runtimeDirectory, socketFileName)}
}

func isSupervised() bool { return os.Getenv(notifySocketVariable) != "" }

// link is one end of a replacement's connection.
type link struct {
	socket          *net.UnixConn
	packet, control []byte
	peerPID         int
	peer            *os.Process
}

// newLink closes socket after an error.
func newLink(socket *net.UnixConn) (_ *link, err error) {
	defer func() {
		if err != nil {
			_ = socket.Close()
		}
	}()
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var credentials *syscall.Ucred
	controlErr := raw.Control(func(fd uintptr) {
		credentials, err = syscall.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = errors.Join(controlErr, err); err != nil {
		return nil, err
	}
	if int(credentials.Uid) != os.Geteuid() || credentials.Pid == 0 {
		return nil, fmt.Errorf("the other agent runs as user %d, expected %d, or in another PID namespace", credentials.Uid, os.Geteuid())
	}
	l := &link{socket: socket, peerPID: int(credentials.Pid), packet: make([]byte, 1+maxPacketBytes), control: make([]byte, unix.CmsgSpace(4*maxPacketFDCount))}
	l.peer, err = os.FindProcess(l.peerPID)
	return l, err
}

func (l *link) close() { _, _ = l.socket.Close(), l.peer.Release() }

func (l *link) sendMessage(m message, fds ...int) error {
	data, err := json.Marshal(m)
	for marker := byte(markerContinued); err == nil && marker == markerContinued; {
		dataBytes, fdCount := min(len(data), maxPacketBytes), min(len(fds), maxPacketFDCount)
		if dataBytes == len(data) && fdCount == len(fds) {
			marker = markerLast
		}
		var control []byte
		if fdCount > 0 {
			control = unix.UnixRights(fds[:fdCount]...)
		}
		_, err = rawsocket.Send(l.socket, slices.Concat([]byte{marker}, data[:dataBytes]), control)
		data, fds = data[dataBytes:], fds[fdCount:]
	}
	if err != nil {
		return fmt.Errorf("send the message %q: %w", m.Kind, err)
	}
	return nil
}

// receiveMessage returns an error unless the next message has one of expectedKinds. The caller owns fds.
func (l *link) receiveMessage(expectedKinds ...messageKind) (m message, fds []int, err error) {
	data, fds, err := l.receivePackets()
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	switch {
	case err != nil:
		err = fmt.Errorf("wait for the message %q of process %d: %w", expectedKinds[0], l.peerPID, err)
	case m.Kind == kindRefusal:
		err = errors.New(m.Reason)
	case !slices.Contains(expectedKinds, m.Kind):
		err = fmt.Errorf("process %d has sent the message %.20q, expected one of %q", l.peerPID, m.Kind, expectedKinds)
	default:
		return m, fds, nil
	}
	closeFDs(fds)
	return message{}, nil, err
}

func (l *link) receivePackets() (data []byte, fds []int, err error) {
	for {
		received, err := rawsocket.Receive(l.socket, l.packet, l.control)
		if err != nil {
			return nil, fds, err
		}
		controlMessages, err := unix.ParseSocketControlMessage(l.control[:received.AncillaryBytes])
		for index := range controlMessages {
			rights, parseErr := unix.ParseUnixRights(&controlMessages[index])
			fds, err = append(fds, rights...), errors.Join(err, parseErr)
		}
		if received.Flags&(unix.MSG_CTRUNC|unix.MSG_TRUNC) != 0 {
			err = errors.New("the packet is truncated, as at the process's limit of file descriptors")
		}
		if data = append(data, l.packet[1:received.DataBytes]...); err != nil || l.packet[0] == markerLast {
			return data, fds, err
		}
	}
}

func closeFDs(fds []int) {
	for _, fd := range fds {
		_ = unix.Close(fd) // Linux releases a descriptor even if close fails.
	}
}
