package network

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"time"

	"github.com/vishvananda/netlink"

	"drainless/internal/platform/processors"
)

// maxBalanceCount bounds a frameBalance. Beyond it a frame may be delivered twice.
const maxBalanceCount = 1 << 16

// placeholderFrame has a unicast address that no NIC has. A paused QEMU reads one frame
// ahead, before it knows the guest's header size, so that frame must not be a real one.
var placeholderFrame = make([]byte, virtioHeaderBytes+60)

var hashSeed = maphash.MakeSeed()

// frameBalance has, by a frame's hash, how much more often a tap has carried the frame
// than the source has forwarded it.
type frameBalance map[uint64]int

// add changes the balance of frame, and returns the result.
func (b frameBalance) add(frame []byte, change int) int {
	hash := maphash.Bytes(hashSeed, frame[virtioHeaderBytes:])
	previous, exists := b[hash]
	if previous+change == 0 {
		delete(b, hash)
	} else if exists || len(b) < maxBalanceCount {
		b[hash] = previous + change
	}
	return previous + change
}

// receiver is the destination's side of one attempt.
type receiver struct {
	nics  []nic
	ports []*receiverPort
	// The end of ctx releases everything.
	ctx    context.Context
	cancel context.CancelFunc
}

// receiverPort is guarded by its mirror's mutex.
type receiverPort struct {
	mirror *mirror
	// discardedTap is the guest's tap for as long as the guest runs on the source, which
	// receives each flooded frame too. Then it is nil.
	discardedTap *tap
	balance      frameBalance
}

// startReceiver takes ownership of taps unless it fails.
func startReceiver(ctx context.Context, nics []nic, taps []*tap) (*receiver, error) {
	r := &receiver{nics: nics}
	for index, device := range nics {
		port := &receiverPort{discardedTap: taps[index], balance: frameBalance{}}
		// The guest's own broadcasts, from any address, reach the source and must not return.
		var err error
		if port.mirror, err = startMirror(device.tapName, receiverPriority, allOffloads, port.handleFrame, netlink.HANDLE_MIN_EGRESS, netlink.HANDLE_MIN_INGRESS); err != nil {
			r.close()
			return nil, err
		}
		r.ports = append(r.ports, port)
	}
	r.ctx, r.cancel = context.WithCancel(ctx)
	context.AfterFunc(r.ctx, r.close)
	return r, nil
}

func (p *receiverPort) handleFrame(frame []byte) {
	if p.discardedTap != nil {
		p.discardQueuedFrames()
	} else {
		p.balance.add(frame, 1)
	}
}

func (p *receiverPort) discardQueuedFrames() {
	var header [minFrameBytes]byte
	p.discardedTap.readQueuedFrames(header[:], func([]byte) {})
}

// keepFrames makes the tap queue its frames for the guest from now on.
func (p *receiverPort) keepFrames() {
	m := p.mirror
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p.discardedTap == nil {
		return
	}
	// In this order, no discarded frame can enter the balance.
	p.discardQueuedFrames()
	m.readQueuedFrames(m.buffer, func([]byte) {})
	_, _ = m.injectFrame(placeholderFrame), p.discardedTap.file.Close() // A failure costs at most one frame.
	p.discardedTap = nil
}

func (r *receiver) keepFrames() {
	for _, port := range r.ports {
		port.keepFrames()
	}
}

// deliverFrame skips a frame that the tap has already carried. An injected frame
// returns through the mirror, which evens its balance.
func (p *receiverPort) deliverFrame(frame []byte, counts *Counts) {
	p.keepFrames()
	p.mirror.runAfterReading(func() {
		switch {
		case p.balance.add(frame, -1) >= 0:
		case p.mirror.injectFrame(frame) == nil:
			counts.ForwardedCount++
		default:
			counts.DroppedCount++
		}
	})
}

// receiveFrames ends the receiver when the source has finished or failed.
func (r *receiver) receiveFrames(peer *connection) error {
	defer r.cancel()
	defer processors.Reserve()() // Frames must not wait behind disk requests.
	context.AfterFunc(r.ctx, func() { peer.Close() })
	if err := errors.Join(peer.sendMessage(messageOpen, struct{}{}), peer.SetDeadline(time.Time{})); err != nil {
		return err
	}
	var counts Counts
	countRefusedFrames := newRefusedFrameCounter(r.nics)
	for {
		switch kind, payload, err := peer.reader.Next(); {
		case err != nil:
			return err
		case kind == messageEnd:
			counts.DroppedCount += countRefusedFrames()
			return peer.sendMessage(messageEnd, counts)
		case kind == messageFrame && len(payload) > minFrameBytes && int(payload[0]) < len(r.ports):
			r.ports[payload[0]].deliverFrame(payload[1:], &counts)
		default:
			return fmt.Errorf("the message of kind %d with %d bytes is invalid", kind, len(payload))
		}
	}
}

func (r *receiver) close() {
	r.keepFrames()
	for _, port := range r.ports {
		port.mirror.close()
	}
}
