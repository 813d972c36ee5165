package network

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"

	"drainless/internal/platform/clock"
	"drainless/internal/platform/processors"
)

// maxBalanceCount bounds a frameBalance. Beyond it a frame may be delivered twice.
const maxBalanceCount = 1 << 16

// A NIC is misrouted if the source has forwarded misroutedBurstCount unicast frames, each at least
// burstInterval after the last, and none has arrived directly. That takes longer than maxPinnedTime.
const (
	misroutedBurstCount = 4
	burstInterval       = 400 * time.Millisecond
)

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
	// forwardingCtx ends when no further frame is accepted from the source.
	forwardingCtx context.Context
	endForwarding context.CancelFunc
}

// receiverPort is guarded by its mirror's mutex.
type receiverPort struct {
	mirror *mirror
	// discardedTap is the guest's tap for as long as the guest runs on the source, which
	// receives each flooded frame too. Then it is nil.
	discardedTap *tap
	balance      frameBalance
	address      net.HardwareAddr
	// directCount is the number of frames to address that the tap has carried and the source has not forwarded.
	directCount   int
	burstCount    int
	lastBurstTime time.Time
	// isSourceFaulty explains why the source keeps getting the guest's frames. It needs no mutex.
	isSourceFaulty atomic.Bool
}

// startReceiver takes ownership of taps unless it fails.
func startReceiver(ctx context.Context, nics []nic, taps []*tap) (*receiver, error) {
	r := &receiver{nics: nics}
	for index, device := range nics {
		port := &receiverPort{discardedTap: taps[index], balance: frameBalance{}, address: device.address}
		// The guest's own broadcasts, from any address, reach the source and must not return.
		var err error
		if port.mirror, err = startMirror(device.tapName, receiverPriority, allOffloads, port.handleFrame, netlink.HANDLE_MIN_EGRESS, netlink.HANDLE_MIN_INGRESS); err != nil {
			r.close()
			return nil, err
		}
		r.ports = append(r.ports, port)
	}
	r.forwardingCtx, r.endForwarding = context.WithCancel(ctx)
	context.AfterFunc(r.forwardingCtx, func() {
		// The mirrors show when a misrouted NIC receives its frames after all.
		for r.hasMisroutedNIC() && ctx.Err() == nil {
			_ = clock.Sleep(ctx, inspectionInterval) // The loop's condition has its error.
		}
		r.close()
	})
	return r, nil
}

func (p *receiverPort) isAddressedBy(frame []byte) bool {
	return bytes.Equal(getDestinationAddress(frame), p.address)
}

func (p *receiverPort) isMisrouted() (isMisrouted bool) {
	p.mirror.runAfterReading(func() { isMisrouted = p.burstCount >= misroutedBurstCount && p.directCount <= 0 })
	return isMisrouted && !p.isSourceFaulty.Load()
}

func (r *receiver) hasMisroutedNIC() bool {
	return slices.ContainsFunc(r.ports, (*receiverPort).isMisrouted)
}

// countInjectedFrame offsets the frame's return through the mirror.
func (p *receiverPort) countInjectedFrame(frame []byte) {
	if !p.isAddressedBy(frame) {
		return
	}
	if p.directCount--; time.Since(p.lastBurstTime) >= burstInterval {
		p.burstCount, p.lastBurstTime = p.burstCount+1, time.Now()
	}
}

func (p *receiverPort) handleFrame(frame []byte) {
	if p.discardedTap != nil {
		p.discardQueuedFrames()
	} else if p.balance.add(frame, 1); p.isAddressedBy(frame) {
		p.directCount++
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
			p.countInjectedFrame(frame)
		default:
			counts.DroppedCount++
		}
	})
}

// receiveFrames ends the receiver when the source has finished or failed.
func (r *receiver) receiveFrames(peer *connection) error {
	defer r.endForwarding()
	defer processors.Reserve()() // Frames must not wait behind disk requests.
	context.AfterFunc(r.forwardingCtx, func() { peer.Close() })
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
			if err := peer.sendMessage(messageEnd, counts); err != nil {
				return err
			}
			return peer.sendMessage(messageMisrouting, r.hasMisroutedNIC())
		case kind == messageFrame && len(payload) > minFrameBytes && int(payload[0]) < len(r.ports):
			r.ports[payload[0]].deliverFrame(payload[1:], &counts)
		default:
			return newInvalidMessageError(kind, payload)
		}
	}
}

func (r *receiver) close() {
	r.keepFrames()
	for _, port := range r.ports {
		port.mirror.close()
	}
}
