package replacement

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/listeners"
)

const (
	// answerTimeout covers the predecessor's wait for open attempts, and for another successor.
	answerTimeout = 2 * PreparationTimeout
	// exitTimeout is the time after which a predecessor that has passed the lock is killed.
	exitTimeout = time.Second
)

// Predecessor is the successor's view of the running agent.
type Predecessor struct {
	Offer
	link              *link
	pidfd             int
	onStep            StepHook
	activateListeners func()
}

// Connect asks the agent of runtimeDirectory for its Offer and its listeners. The end of ctx ends the replacement.
func Connect(ctx context.Context, runtimeDirectory string, onStep StepHook) (_ *Predecessor, err error) {
	address := getSocketAddress(runtimeDirectory)
	socket, err := net.DialUnix(address.Net, nil, address)
	if err != nil {
		return nil, fmt.Errorf("no running agent can be replaced; one that has just started may be later, and one of an earlier release needs a restart: %w", err)
	}
	p := &Predecessor{onStep: onStep}
	if p.link, err = newLink(socket); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if p.pidfd, err = unix.PidfdOpen(p.link.peerPID, 0); err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	if err := p.sendWithDeadline(message{Kind: kindRequest, Version: ProtocolVersion, IsSupervised: isSupervised()}); err != nil {
		return nil, err
	}
	offer, fds, err := p.link.receiveMessage(kindOffer)
	if err != nil {
		return nil, err
	}
	if offer.Offer == nil || len(fds) != len(offer.ListenAddresses) {
		return nil, fmt.Errorf("the offer is empty, or has %d sockets for %d addresses", len(fds), len(offer.ListenAddresses))
	}
	p.Offer, p.activateListeners = *offer.Offer, listeners.Inherit(offer.ListenAddresses, fds)
	return p, nil
}

func (p *Predecessor) sendWithDeadline(m message) error {
	if err := p.link.socket.SetDeadline(time.Now().Add(answerTimeout)); err != nil {
		return err
	}
	return p.link.sendMessage(m)
}

// Refuse tells the predecessor why this process ends before TakeOver.
func (p *Predecessor) Refuse(cause error) {
	_ = p.sendWithDeadline(message{Kind: kindRefusal, Reason: "the new agent has refused: " + cause.Error()}) // The predecessor also notices the exit.
}

// TakeOver returns the predecessor's disks and the runtime directory's lock. It calls onSuspended
// once the disks wait for this process. After an error the process must exit.
func (p *Predecessor) TakeOver(onSuspended func()) (disks []Disk, lock *os.File, err error) {
	p.onStep.reachStep(StepPrepared)
	if err := p.sendWithDeadline(message{Kind: kindReady}); err != nil {
		return nil, nil, err
	}
	for {
		m, fds, err := p.link.receiveMessage(kindDisk, kindEnd)
		if err != nil {
			return nil, nil, err
		}
		if len(disks) == 0 {
			onSuspended()
		}
		if m.Disk == nil {
			break
		}
		m.Disk.FDs = fds
		disks = append(disks, *m.Disk)
	}
	p.onStep.reachStep(StepReceived)
	if err := p.link.sendMessage(message{Kind: kindReceived}); err != nil {
		return nil, nil, err
	}
	_, fds, err := p.link.receiveMessage(kindLock)
	if err != nil {
		return nil, nil, err
	}
	if len(fds) != 1 {
		return nil, nil, fmt.Errorf("the lock came as %d descriptors, expected 1", len(fds))
	}
	p.onStep.reachStep(StepCommitted)
	return disks, os.NewFile(uintptr(fds[0]), "runtime directory"), nil
}

// WaitForExit follows TakeOver. It returns once the predecessor has exited, and lets the listeners accept.
func (p *Predecessor) WaitForExit() {
	defer time.AfterFunc(exitTimeout, func() { _ = p.link.peer.Kill() }).Stop() // A kill fails only after the exit.
	for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
		_, err = unix.Poll([]unix.PollFd{{Fd: int32(p.pidfd), Events: unix.POLLIN}}, -1)
	}
	closeFDs([]int{p.pidfd})
	_ = p.link.socket.Close()
	p.activateListeners()
}
