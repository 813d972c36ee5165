package network

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// probeEtherType is IEEE 802's second type for local experiments.
	probeEtherType = 0x88b6
	// minPayloadBytes is the shortest payload of an Ethernet frame. That of a probe starts with its token and kind.
	minPayloadBytes = 46
)

// probeKinds is a set of the frames that make up a probe in one direction.
type probeKinds uint8

const (
	probeSmall probeKinds = 1 << iota
	probeFullSize
	probeBroadcast
)

// probeToken is random, and names the frames of one exchange.
type probeToken [16]byte

// probePort is the agent's own port of a bridge. It lasts as long as the agent,
// because the spanning tree protocol would block a new one at first.
type probePort struct {
	*tap
	// address is the source of its probes. The bridge would keep frames to the tap's own address for the host.
	address [6]byte

	// mutex guards reads and receivedKinds, which has the open exchanges.
	mutex         sync.Mutex
	receivedKinds map[probeToken]probeKinds
}

func createProbePort() (*probePort, error) {
	device, err := createTap("drainless%d")
	if err != nil {
		return nil, err
	}
	// The first byte marks the address as unicast and locally administered, and differs from that of generated NICs.
	p := &probePort{tap: device, address: [6]byte{0x06}, receivedKinds: map[probeToken]probeKinds{}}
	_, _ = rand.Read(p.address[1:]) // It never fails.
	if err := device.useDescriptor(attachProbeFilter); err != nil {
		return nil, errors.Join(err, device.file.Close())
	}
	return p, nil
}

// attachProbeFilter makes the kernel drop all other frames, so that none of the guests' reaches the agent.
func attachProbeFilter(descriptor int) error {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: ethernetHeaderBytes - 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: probeEtherType, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: ethernetHeaderBytes + minPayloadBytes},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), unix.TUNATTACHFILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}

// beginExchange records the frames with token until endExchange is called.
func (p *probePort) beginExchange(token probeToken) (endExchange func()) {
	p.receiveProbes(token) // Other hosts' flooded probes may have filled the queue.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.receivedKinds[token] = 0
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.receivedKinds, token)
	}
}

// receiveProbes returns the kinds that have arrived with token so far.
func (p *probePort) receiveProbes(token probeToken) probeKinds {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var buffer [minFrameBytes + minPayloadBytes]byte
	p.readQueuedFrames(buffer[:], func(frame []byte) {
		if payload := frame[minFrameBytes:]; len(payload) > len(token) {
			if kinds, isOpen := p.receivedKinds[probeToken(payload)]; isOpen {
				p.receivedKinds[probeToken(payload)] = kinds | probeKinds(payload[len(token)])
			}
		}
	})
	return p.receivedKinds[token]
}

// probeRound describes the frames that one host sends at once.
type probeRound struct {
	Kinds       probeKinds `json:"kinds"`
	Destination [6]byte    `json:"destination"`
	MTU         uint16     `json:"mtu"`
}

func (p *probePort) sendProbes(token probeToken, round probeRound) {
	for _, kind := range []probeKinds{probeSmall, probeFullSize, probeBroadcast} {
		destination, payloadBytes := round.Destination[:], minPayloadBytes
		switch round.Kinds & kind {
		case 0:
			continue
		case probeFullSize:
			payloadBytes = max(payloadBytes, int(round.MTU))
		case probeBroadcast:
			destination = slices.Repeat([]byte{0xff}, len(destination))
		}
		frame := make([]byte, minFrameBytes+payloadBytes)
		copy(frame[virtioHeaderBytes:], slices.Concat(destination, p.address[:], binary.BigEndian.AppendUint16(nil, probeEtherType), token[:], []byte{byte(kind)}))
		_, _ = p.file.Write(frame) // A failure is a lost probe.
	}
}
