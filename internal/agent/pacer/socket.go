package pacer

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// AddSocket is AddConnection for a TCP socket.
func (f *Flow) AddSocket(socket syscall.RawConn) *Connection {
	return f.AddConnection(func() Status {
		if info, isOpen := readTCPInfo(socket); isOpen {
			return convertTCPInfo(info)
		}
		return Status{}
	})
}

// AddDiskSocket makes pre-copy yield to a TCP connection to the store. It is a net.Dialer.Control.
func (p *Pacer) AddDiskSocket(_, _ string, socket syscall.RawConn) error {
	p.addDiskConnection(func() diskStatus {
		if info, isOpen := readTCPInfo(socket); isOpen {
			return diskStatus{backlogBytes: getBacklogBytes(info), acknowledgedBytes: info.Bytes_acked}
		}
		return diskStatus{isClosed: true}
	})
	return nil
}

type tcpInfo struct {
	*unix.TCPInfo
	// unacknowledgedBytes include the unsent ones. They cannot be derived from Bytes_sent, which also
	// counts each packet that the host's own queue has refused, and so exceeds Bytes_acked for good.
	unacknowledgedBytes int
}

func readTCPInfo(socket syscall.RawConn) (info tcpInfo, isOpen bool) {
	_ = socket.Control(func(descriptor uintptr) {
		var err error
		if info.TCPInfo, err = unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info.unacknowledgedBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
		}
		isOpen = err == nil
	})
	return info, isOpen
}

// getBacklogBytes counts no bytes that wait for a slow or unreachable store node, which yielding cannot help.
func getBacklogBytes(info tcpInfo) int {
	if time.Duration(info.Last_ack_recv)*time.Millisecond > maxWriteTime {
		return 0
	}
	inFlightBytes := max(0, info.unacknowledgedBytes-int(info.Notsent_bytes))
	return max(0, min(int(info.Notsent_bytes), int(info.Snd_wnd)-inFlightBytes-int(info.Snd_mss)))
}

// convertTCPInfo counts neither what waits for a slow receiver, nor one segment, whose acknowledgement may be delayed.
func convertTCPInfo(info tcpInfo) Status {
	return Status{
		AcknowledgedBytes: info.Bytes_acked,
		OutstandingBytes:  max(0, min(info.unacknowledgedBytes, int(info.Snd_wnd))-int(info.Snd_mss)),
		MinRoundTrip:      time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		Jitter:            time.Duration(info.Rttvar) * time.Microsecond,
	}
}
