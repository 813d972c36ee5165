package pacer

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// AddSocket is AddConnection for a TCP socket.
func (f *Flow) AddSocket(socket syscall.RawConn) *Connection {
	return f.AddConnection(func() (status Status) {
		_ = socket.Control(func(descriptor uintptr) { // It fails once the socket is closed.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				status = convertTCPInfo(info)
			}
		})
		return status
	})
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
