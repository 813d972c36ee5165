package qemu

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"time"

	"drainless/internal/vmm/precopy"
)

// A zero page takes 9 bytes of the stream, so the sockets and pipes can hold gigabytes of work
// for the destination. QEMU stops the guest as soon as it has written its last page, and the
// pause would wait for that backlog. These bound it to little more than the source's FIFO.
const (
	// maxUnacknowledgedZeroPages may be sent between two acknowledgements.
	maxUnacknowledgedZeroPages = 4096
	// zeroPageReadBytes is the size of a read from a stream that has mostly zero pages.
	zeroPageReadBytes = 64 << 10
	// zeroPageRecordBytes has the offset with its flags, and the fill byte.
	zeroPageRecordBytes = 9
	drainPollInterval   = 200 * time.Microsecond
)

// countMaxZeroPages counts the flags of zero pages in any part of the stream, including those in page contents.
func countMaxZeroPages(stream []byte) int {
	return min(bytes.Count(stream, []byte{recordZero | recordSameBlock, 0}), len(stream)/zeroPageRecordBytes+1)
}

// countZeroPages estimates the zero pages in any part of the stream, and returns 0 unless they are half of its
// bytes. It counts only a record that follows one of a lower offset, since page contents often have its flags.
func countZeroPages(stream []byte) (count int) {
	const flags = recordZero | recordSameBlock
	if 2*countMaxZeroPages(stream)*zeroPageRecordBytes < len(stream) {
		return 0
	}
	for rest := stream; len(rest) >= 2*zeroPageRecordBytes; {
		first, second := binary.BigEndian.Uint64(rest), binary.BigEndian.Uint64(rest[zeroPageRecordBytes:])
		if first%pageBytes == flags && second%pageBytes == flags && first < second && rest[zeroPageRecordBytes-1] == 0 {
			count, rest = count+1, rest[zeroPageRecordBytes:]
		} else {
			rest = rest[1:]
		}
	}
	if 2*count*zeroPageRecordBytes < len(stream) {
		return 0
	}
	return count
}

// relayRound relays the stream until a sync after startPass or the pause. It also waits for an
// acknowledgement every precopy.KeepaliveInterval, so that a destination that has lost the store
// holds back a long round before QEMU stops the guest at its end.
func (o *outgoing) relayRound(ctx context.Context, startPass uint64) error {
	for {
		isWindowFull, ackTime := false, time.Now().Add(precopy.KeepaliveInterval)
		_, err := o.relayUntil(ctx, func(pass uint64) bool {
			if pass > startPass || o.isPaused() {
				return true
			}
			if isWindowFull = o.unacknowledgedZeroPages >= maxUnacknowledgedZeroPages || time.Now().After(ackTime); isWindowFull {
				o.unacknowledgedZeroPages = 0
			}
			return isWindowFull
		})
		if err != nil || !isWindowFull {
			return err
		}
		if _, err := o.waitForChunkAck(); err != nil {
			return err
		}
	}
}

// getReadBuffer must be called with relayMutex held.
func (o *outgoing) getReadBuffer() []byte {
	if o.isMostlyZero && !o.isPaused() {
		return o.buffer[:zeroPageReadBytes]
	}
	return o.buffer
}

// recordRead must be called with relayMutex held.
func (o *outgoing) recordRead(stream []byte) {
	o.sampleWriteTime()
	count := countZeroPages(stream)
	o.isMostlyZero, o.unacknowledgedZeroPages = count > 0, o.unacknowledgedZeroPages+count
}

// waitForZeroPages returns once QEMU has read the pipe, if payload has many zero pages. The
// next acknowledgement thus covers their load.
func (in *incoming) waitForZeroPages(payload []byte) error {
	if countZeroPages(payload) < maxUnacknowledgedZeroPages/2 {
		return nil
	}
	for deadline := time.Now().Add(loadTimeout); countPipeBytes(in.stream) > 0 && !in.instance.qmp.hasEnded(); time.Sleep(drainPollInterval) {
		if time.Now().After(deadline) {
			return fmt.Errorf("QEMU has not read its migration stream within %s", loadTimeout)
		}
	}
	return nil
}

// countPipeBytes returns 0 for a closed pipe.
func countPipeBytes(pipe *os.File) (count int) {
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { count = countUnreadBytes(descriptor) })
	}
	return count
}
