package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/agent/lifecycle"
	"drainless/internal/agent/replacement"
	"drainless/internal/agent/volume"
	"drainless/internal/handoff"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/processors"
	"drainless/internal/virtio/vhostuser"
)

const (
	// A replacement lets open attempts finish for attemptWaitTime. It then aborts them, and waits for at most abortWaitTime.
	attemptWaitTime       = 5 * time.Second
	abortWaitTime         = 3 * time.Second
	suspensionRetryDelay  = 20 * time.Millisecond
	backendPauseTimeout   = time.Second
	replacementAbortCause = "the agent is being replaced"
)

// suspension implements replacement.Suspension. It holds the mutexes of the agent and of all its VMs.
type suspension struct {
	agent             *agent
	vms               []*vm
	copies            []suspendedCopy
	disks             []replacement.Disk
	endPriority       func()
	releaseProcessors func()
}

type suspendedCopy struct {
	directory *instanceDirectory
	volumes   *volume.Set
	pauses    map[int]*vhostuser.Pause
	// isSettled is false for a copy that the successor adopts as after a crash.
	isSettled bool
}

// GetOffer implements replacement.Agent.
func (a *agent) GetOffer() replacement.Offer {
	offer := replacement.Offer{RecordFormatVersion: handoff.RecordFormatVersion, HasController: a.linkStatus.IsAnswered(), GrantPublicKey: a.config.Credentials.GetGrantPublicKey()}
	for _, v := range a.listVMs() {
		v.update(func(machine *handoff.Machine) {
			if directory, volumes := getDisks(machine); volumes != nil && volumes.CheckQuorum() == nil {
				offer.ReachableCopies = append(offer.ReachableCopies, directory.path)
			}
		})
	}
	return offer
}

// getDisks returns nil volumes without a copy, and while its disks are being opened or closed.
func getDisks(machine *handoff.Machine) (*instanceDirectory, *volume.Set) {
	current, exists := machine.GetCopy().(*lifecycle.Instance)
	if !exists {
		return nil, nil
	}
	directory, volumes := current.GetDisks()
	return directory.(*instanceDirectory), volumes
}

// Suspend implements replacement.Agent.
func (a *agent) Suspend(ctx context.Context) (replacement.Suspension, error) {
	releaseProcessors := processors.Reserve()
	s, err := a.lockWhenSettled(ctx)
	if err != nil {
		releaseProcessors()
		return nil, err
	}
	s.releaseProcessors, s.endPriority = releaseProcessors, a.priority.BeginPause()
	if err := s.suspendDisks(ctx); err != nil {
		s.Resume()
		return nil, err
	}
	return s, nil
}

// lockWhenSettled waits until no VM is in a handoff, a start or a stop. After its
// timeouts it accepts those that a crash would leave too.
func (a *agent) lockWhenSettled(ctx context.Context) (*suspension, error) {
	for startTime := time.Now(); ; {
		elapsed := time.Since(startTime)
		isOverdue := elapsed > attemptWaitTime+abortWaitTime
		s := a.lockAllVMs()
		isSettled, err := s.listCopies(elapsed > attemptWaitTime)
		if err == nil && (isOverdue || isSettled && a.priority.GetPauseCount() == 0) {
			return s, nil
		}
		if s.unlockAllVMs(); isOverdue {
			return nil, err
		}
		if elapsed > attemptWaitTime {
			for _, v := range s.vms {
				v.update(func(machine *handoff.Machine) { machine.AbortOutgoing(errors.New(replacementAbortCause)) })
			}
		}
		if err := clock.Sleep(ctx, suspensionRetryDelay); err != nil {
			return nil, err
		}
	}
}

// lockAllVMs keeps the order of a callback, which takes the agent's mutex while it has its VM's.
func (a *agent) lockAllVMs() *suspension {
	for {
		s := &suspension{agent: a, vms: a.listVMs()}
		for _, v := range s.vms {
			v.mutex.Lock()
		}
		a.mutex.Lock()
		if len(a.vms) == len(s.vms) && !slices.ContainsFunc(s.vms, func(v *vm) bool { return v.isDiscarded }) {
			return s
		}
		s.unlockAllVMs()
	}
}

func (s *suspension) unlockAllVMs() {
	s.agent.mutex.Unlock()
	for _, v := range s.vms {
		v.mutex.Unlock()
	}
}

// listCopies fills s.copies. With ignoresUnstarted, the copies that the successor destroys count as settled.
func (s *suspension) listCopies(ignoresUnstarted bool) (areSettled bool, err error) {
	areSettled = true
	for _, v := range s.vms {
		machine := v.host.Machine
		directory, volumes := getDisks(machine)
		switch {
		case directory == nil:
			areSettled = areSettled && v.withheldResult == nil
		case !machine.IsAdoptable():
			areSettled = areSettled && ignoresUnstarted
		case volumes == nil:
			return false, fmt.Errorf("the disks of VM %s are being opened or closed", formatID(v.id))
		default:
			s.copies = append(s.copies, suspendedCopy{directory: directory, volumes: volumes, isSettled: machine.IsSettled()})
			areSettled = areSettled && machine.IsSettled() && (machine.IsHeld() || ignoresUnstarted)
		}
	}
	return areSettled, nil
}

// suspendDisks pauses every back end before it suspends the first device, since only that stalls requests.
func (s *suspension) suspendDisks(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, backendPauseTimeout)
	defer cancel()
	for index := range s.copies {
		c := &s.copies[index]
		if c.pauses, err = c.directory.PauseBackends(ctx); err != nil {
			return fmt.Errorf("%s: %w", c.directory.path, err)
		}
	}
	s.agent.heartbeat.recordTime(clock.Now())
	for _, c := range s.copies {
		if !c.isSettled {
			continue
		}
		for slot, pause := range c.pauses {
			if state, fds := pause.Export(); state != nil {
				s.disks = append(s.disks, replacement.Disk{CopyPath: c.directory.path, Slot: slot, State: *state, FDs: fds})
			}
		}
	}
	return nil
}

func (s *suspension) ListDisks() []replacement.Disk { return s.disks }

func (s *suspension) Resume() {
	for _, c := range s.copies {
		for _, pause := range c.pauses {
			pause.Resume()
		}
	}
	s.unlockAllVMs()
	s.endPriority()
	s.releaseProcessors()
}

// Abandon ends the priority, because the exit takes long to unmap the guests.
func (s *suspension) Abandon() (lockFD int) {
	for _, c := range s.copies {
		c.volumes.Abandon()
	}
	s.endPriority()
	return int(s.agent.runtime.lock.Fd())
}
