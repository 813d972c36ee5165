package network

import (
	"bytes"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"drainless/internal/agent/task"
)

// capture mirrors the taps of a migration's source. It takes nothing from their
// queues, so a rollback finds them intact, even after a crash of the agent.
type capture struct {
	nics []*capturedNIC
	// hasFrames is signalled for each frame after the freeze.
	hasFrames       chan struct{}
	earlierCounters procfs.NetDev

	// mutex orders the samples.
	mutex    sync.Mutex
	isFrozen bool
}

type capturedNIC struct {
	nic
	mirror *mirror
	// portHeartbeats keeps the bridge port of pinnedEntry, or is nil.
	portHeartbeats *os.File
	// pinnedEntry is in the bridge's forwarding table, or nil.
	pinnedEntry atomic.Pointer[netlink.Neigh]

	// The mirror's mutex guards the remaining fields.
	backlog         backlog
	uncertainFrames [][]byte
	// hasMoved is set by a frame that the guest has sent from its destination.
	hasMoved bool
	// lastActivityTime is that of the first such frame, or of a later one to the NIC's address.
	lastActivityTime time.Time
}

func startCapture(nics []nic, logger *slog.Logger) (*capture, error) {
	c := &capture{hasFrames: make(chan struct{}, 1), earlierCounters: readInterfaceCounters()}
	for _, device := range nics {
		captured := &capturedNIC{nic: device}
		// With other offloads, the two taps would split a packet into different numbers of frames.
		offloads, err := getOffloads(device.tapName)
		if err == nil {
			captured.mirror, err = startMirror(device.tapName, forwarderPriority, offloads,
				func(frame []byte) { c.handleFrame(captured, frame) }, orderedHook)
		}
		if err != nil {
			c.close()
			return nil, err
		}
		c.nics = append(c.nics, captured)
		if err := captured.pinAddress(); err != nil {
			logger.Warn("could not pin the guest's address, so frames that arrive after its announcement will be lost", "nic_index", device.index, "error", err)
		}
	}
	c.sampleTaps(false)
	return c, nil
}

// pinAddress keeps the bridge from learning that the guest has moved. It would then drop
// the frames of senders that learn it later, which arrive on the guest's new port.
func (n *capturedNIC) pinAddress() error {
	if n.network.Bridge == "" {
		return nil
	}
	port, err := createPinPort(n.network.Bridge, n.mirror.guestLink, n.address)
	if err != nil {
		return err
	}
	if n.portHeartbeats, err = startPortHolder(port); err != nil {
		return err
	}
	entry := &netlink.Neigh{
		Family: unix.AF_BRIDGE, LinkIndex: port.link.Attrs().Index, HardwareAddr: n.address,
		State: netlink.NUD_NOARP, Flags: netlink.NTF_MASTER | netlink.NTF_STICKY,
	}
	n.pinnedEntry.Store(entry)
	return netlink.NeighSet(entry)
}

func (n *capturedNIC) unpinAddress() {
	if entry := n.pinnedEntry.Swap(nil); entry != nil {
		_ = netlink.NeighDel(entry) // The entry may have ended with the tap.
	}
}

func (c *capture) unpinAddresses() {
	for _, n := range c.nics {
		n.unpinAddress()
	}
}

func (n *nic) isSenderOf(frame []byte) bool { return bytes.Equal(getSourceAddress(frame), n.address) }

func (c *capture) handleFrame(n *capturedNIC, frame []byte) {
	now := time.Now()
	if n.backlog.addFrame(frame, now); !n.backlog.isFrozen {
		return
	}
	if !n.hasMoved && n.isSenderOf(frame) {
		n.hasMoved, n.lastActivityTime = true, now
		time.AfterFunc(maxPinnedTime, n.unpinAddress)
	} else if bytes.Equal(getDestinationAddress(frame), n.address) {
		n.lastActivityTime = now
	}
	task.SendSignal(c.hasFrames)
}

// readInterfaceCounters returns nothing after an error. Unlike netlink, it does not
// wait for the kernel's lock, which the deletion of any tap holds for milliseconds.
func readInterfaceCounters() procfs.NetDev {
	process, err := procfs.Self()
	if err != nil {
		return nil
	}
	counters, _ := process.NetDev()
	return counters
}

// sampleTaps forgets the frames that the guest has received. The sample that isLast
// follows the guest's stop, and later ones do nothing.
func (c *capture) sampleTaps(isLast bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFrozen {
		return
	}
	c.isFrozen = isLast
	samples, isNeeded := make([]tapSample, len(c.nics)), false
	for index, n := range c.nics {
		n.mirror.runAfterReading(func() {
			samples[index].earlierNextIndex = n.backlog.nextIndex
			isNeeded = isNeeded || len(n.backlog.frames) > 0 || n.backlog.lastSample == nil
		})
	}
	var counters procfs.NetDev
	if isNeeded {
		counters = readInterfaceCounters()
	}
	for index, n := range c.nics {
		n.mirror.runAfterReading(func() {
			if line, exists := counters[n.tapName]; exists {
				sample := samples[index]
				sample.readCount, sample.droppedCount, sample.time = int64(line.TxPackets), int64(line.TxDropped), time.Now()
				n.backlog.applySample(sample)
			}
			if isLast {
				n.uncertainFrames = n.backlog.freeze()
			}
		})
	}
}

// requeueFrames returns to the taps what the stop may have discarded, for a rollback.
func (c *capture) requeueFrames() {
	c.sampleTaps(true)
	for _, n := range c.nics {
		n.mirror.runAfterReading(func() {
			for _, frame := range n.uncertainFrames {
				if n.mirror.injectFrame(frame) != nil {
					n.backlog.droppedCount++
				}
			}
			n.uncertainFrames = nil
		})
	}
}

// sendFrames empties the backlogs into peer.
func (c *capture) sendFrames(peer *connection) (sentCount uint64, err error) {
	for index, n := range c.nics {
		var frames []indexedFrame
		n.mirror.runAfterReading(func() { frames = n.backlog.takeFrames() })
		for _, frame := range frames {
			if !n.isSenderOf(frame.data) {
				sentCount++
				_ = peer.writer.Write(messageFrame, []byte{byte(index)}, frame.data) // Flush returns any error.
			}
		}
	}
	return sentCount, peer.writer.Flush()
}

// hasNetworkFollowed reports whether every NIC has been heard from elsewhere, and has
// had no frame here for quietTime.
func (c *capture) hasNetworkFollowed(quietTime time.Duration) bool {
	hasFollowed := true
	for _, n := range c.nics {
		if n.hasEnded() {
			continue
		}
		n.mirror.runAfterReading(func() { hasFollowed = hasFollowed && n.hasMoved && time.Since(n.lastActivityTime) >= quietTime })
	}
	return hasFollowed
}

// countDroppedFrames includes those that the mirrors had no room for.
func (c *capture) countDroppedFrames() (droppedCount uint64) {
	counters := readInterfaceCounters()
	for _, n := range c.nics {
		if isIgnoringFrames(c.earlierCounters[n.tapName], counters[n.tapName]) {
			continue
		}
		n.mirror.runAfterReading(func() { droppedCount += n.backlog.droppedCount + counters[n.mirror.file.Name()].TxDropped })
	}
	return droppedCount
}

// isIgnoringFrames reports whether a tap had overflowed before an attempt and was not read in it, as with
// a guest that has not enabled its NIC. The attempt is not the cause of its losses.
func isIgnoringFrames(earlier, later procfs.NetDevLine) bool {
	return earlier.TxDropped > 0 && later.TxPackets-earlier.TxPackets <= uncertainFrameCount
}

// newRefusedFrameCounter counts the frames that the guest's taps have no room for from now on.
func newRefusedFrameCounter(nics []nic) (countRefusedFrames func() uint64) {
	earlierCounters := readInterfaceCounters()
	return func() (refusedCount uint64) {
		counters := readInterfaceCounters()
		for _, device := range nics {
			if line, exists := counters[device.tapName]; exists && !isIgnoringFrames(earlierCounters[device.tapName], line) {
				refusedCount += line.TxDropped - earlierCounters[device.tapName].TxDropped
			}
		}
		return refusedCount
	}
}

func (c *capture) close() {
	c.unpinAddresses()
	for _, n := range c.nics {
		n.mirror.close()
		if n.portHeartbeats != nil {
			_ = n.portHeartbeats.Close()
		}
	}
}
