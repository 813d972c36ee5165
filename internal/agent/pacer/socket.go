package pacer

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// AddSocket is AddConnection for a TCP socket.
func (f *Flow) AddSocket(socket syscall.RawConn) *Connection {
	return f.AddConnection(func() Status {
		if info := readTCPInfo(socket); info != nil {
			return convertTCPInfo(info)
		}
		return Status{}
	})
}

// AddDiskSocket makes pre-copy yield to a TCP connection to the store. It is a net.Dialer.Control.
func (p *Pacer) AddDiskSocket(_, _ string, socket syscall.RawConn) error {
	p.addDiskConnection(func() diskStatus {
		if info := readTCPInfo(socket); info != nil {
			return diskStatus{backlogBytes: getBacklogBytes(info), acknowledgedBytes: info.Bytes_acked}
		}
		return diskStatus{isClosed: true}
	})
	return nil
}

// readTCPInfo returns nil once socket is closed.
func readTCPInfo(socket syscall.RawConn) (info *unix.TCPInfo) {
	_ = socket.Control(func(descriptor uintptr) {
		if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = result
		}
	})
	return info
}

// getBacklogBytes counts no bytes that wait for a slow or unreachable store node, which yielding cannot help.
func getBacklogBytes(info *unix.TCPInfo) int {
	if time.Duration(info.Last_ack_recv)*time.Millisecond > maxWriteTime {
		return 0
	}
	inFlightBytes := max(0, int(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked))
	return max(0, min(int(info.Notsent_bytes), int(info.Snd_wnd)-inFlightBytes-int(info.Snd_mss)))
}

// convertTCPInfo counts neither what waits for a slow receiver, nor one segment, whose acknowledgement may be delayed.
func convertTCPInfo(info *unix.TCPInfo) Status {
	unacknowledgedBytes := int(info.Bytes_sent-info.Bytes_retrans-info.Bytes_acked) + int(info.Notsent_bytes)
	return Status{
		AcknowledgedBytes: info.Bytes_acked,
		OutstandingBytes:  max(0, min(unacknowledgedBytes, int(info.Snd_wnd))-int(info.Snd_mss)),
		MinRoundTrip:      time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		Jitter:            time.Duration(info.Rttvar) * time.Microsecond,
	}
}
