package transport

import (
	"cmp"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// bulkWriteBytes holds sixteen full records.
	bulkWriteBytes  = 264 << 10
	bulkUnsentBytes = 1 << 20
)

// WithBulkWrites returns a copy of t whose Dial spends the least CPU time per byte sent. Its
// caller must keep the link's queue short, because the connections use Reno: the pacing
// timers of BBR cost a quarter more CPU time. See journal/memory-channels.md.
func (t *Transport) WithBulkWrites() *Transport {
	bulk := t.withSocketOptions(func(descriptor int) error {
		return cmp.Or(unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno"), limitUnsentBytes(descriptor, bulkUnsentBytes))
	})
	bulk.writeBytes = bulkWriteBytes
	return bulk
}

func limitUnsentBytes(descriptor, limitBytes int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
}

func (t *Transport) withSocketOptions(setOptions func(descriptor int) error) *Transport {
	configured := *t
	configured.dialer.Control = func(_, _ string, raw syscall.RawConn) (err error) {
		controlErr := raw.Control(func(descriptor uintptr) { err = setOptions(int(descriptor)) })
		return cmp.Or(controlErr, os.NewSyscallError("setsockopt", err))
	}
	return &configured
}
