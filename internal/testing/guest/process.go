// Package guest is the stand-in VM: a small VMM that is a vhost-user front end,
// and inside it a virtio-blk driver that runs a database-like workload. All
// state of the workload is in guest memory. docs/development/guest.md describes the design.
package guest

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/rawsocket"
	"drainless/internal/testing/guest/workload"
	"drainless/internal/testing/history"
	"drainless/internal/vmm/standin/control"
	"drainless/internal/vmm/standin/spec"
)

// process is the VMM. Its resources last until the process exits.
type process struct {
	memoryFile, sharedFile *os.File
	pidfd, interrupt       int
	mapping                *control.Memory
	poller                 *poller
	links                  []*link

	// mutex guards the fields below and all access to guest memory.
	mutex   sync.Mutex
	machine *machine
	// isRunning is the state of the vCPU, and isResuming is true while its start waits for the disks.
	isRunning, isResuming bool
	shouldRunQueues       bool
	mustRecordSuspend     bool
	connection            int
	// waitingRequest is a command whose reply waits for the links, or zero.
	waitingRequest control.Request
	message        [control.MaxMessageBytes]byte
}

// Run is the guest process, with the descriptors that package control names and
// an encoded spec.Config on standard input. It returns when the guest has
// powered off; the caller must then exit.
func Run() error {
	if err := control.AcquireLock(control.LockDescriptor); err != nil {
		return err
	}
	if err := control.SaveMilestone(control.BeforeFirstStep); err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.LimitReader(os.Stdin, spec.MaxConfigBytes+1))
	if err != nil {
		return fmt.Errorf("read the configuration: %w", err)
	}
	config, err := spec.DecodeConfig(encoded)
	if err != nil {
		return err
	}
	p := &process{connection: noDescriptor}
	if err := p.createMemory(config.Machine.MemoryBytes); err != nil {
		return err
	}
	writer, err := createHistory(config)
	if err != nil {
		return err
	}
	if p.machine, err = newMachine(config, p.mapping, writer, p.kickDisk); err != nil {
		return err
	}
	if !config.IsIncoming {
		if err := p.machine.initializeMemory(); err != nil {
			return err
		}
		p.mapping.SetLoaded(0)
	}
	if err := p.createDevices(); err != nil {
		return err
	}
	if err = p.runLoop(); err == nil {
		err = control.SaveMilestone(control.PoweredOff)
	}
	p.mutex.Lock() // The links must record nothing more.
	return errors.Join(err, writer.Close())
}

func (p *process) createMemory(memoryBytes uint64) (err error) {
	if p.memoryFile, err = createMemoryFile("guest-memory", memoryBytes); err != nil {
		return err
	}
	if p.sharedFile, err = createMemoryFile("guest-shared", control.GetSharedRegionBytes(memoryBytes)); err != nil {
		return err
	}
	if p.mapping, err = control.MapMemory(int(p.memoryFile.Fd()), int(p.sharedFile.Fd()), memoryBytes); err != nil {
		return err
	}
	p.mapping.SetBeforeFirstStep()
	return p.mapping.AllocateSmallGuest()
}

// createMemoryFile seals the size, so that no mapping of the file can fault.
func createMemoryFile(name string, sizeBytes uint64) (*os.File, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err == nil {
		err = unix.Ftruncate(descriptor, int64(sizeBytes))
	}
	if err == nil {
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		return nil, fmt.Errorf("create memfd %s of %d bytes: %w", name, sizeBytes, err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// createHistory returns a nil writer, which records nothing, without a directory.
func createHistory(config *spec.Config) (*history.GuestWriter, error) {
	if config.HistoryDirectory == "" {
		return nil, nil
	}
	header := history.GuestHeader{VMID: config.VMID, VMName: config.VMName, Host: config.Host, GrantNumber: config.GrantNumber}
	for _, d := range config.Machine.Disks {
		header.Disks = append(header.Disks, history.Disk{ID: d.ID, SizeBytes: d.SizeBytes})
	}
	return history.NewGuestWriter(config.HistoryDirectory, header)
}

// createDevices sets up the event sources and starts connecting the disks. All
// queues share one interrupt, since every batch polls all used rings.
func (p *process) createDevices() (err error) {
	if p.pidfd, err = unix.PidfdOpen(os.Getpid(), 0); err != nil {
		return fmt.Errorf("open a pidfd: %w", err)
	}
	if p.poller, err = newPoller(); err != nil {
		return err
	}
	if p.interrupt, err = createEventfd(); err != nil {
		return err
	}
	if err := errors.Join(
		unix.SetNonblock(control.ListenerDescriptor, true),
		p.poller.addDescriptor(control.ListenerDescriptor, 0),
		p.poller.addDescriptor(p.interrupt, unix.EPOLLET),
	); err != nil {
		return err
	}
	for _, d := range p.machine.disks {
		l, err := newLink(p, d, p.interrupt)
		if err != nil {
			return err
		}
		p.links = append(p.links, l)
	}
	for _, l := range p.links {
		go l.run()
	}
	return nil
}

func (p *process) kickDisk(diskIndex int) { rawsocket.SignalEventfd(p.links[diskIndex].kick) }

// runLoop alternates between commands and batches of guest work until the guest
// has powered off.
func (p *process) runLoop() error {
	for wakeTime := workload.Never; ; {
		events, err := p.poller.waitForEvents(wakeTime)
		if err != nil {
			return err
		}
		var isPoweredOff bool
		if wakeTime, isPoweredOff, err = p.handleEvents(events); err != nil || isPoweredOff {
			return err
		}
	}
}

func (p *process) handleEvents(events []unix.EpollEvent) (wakeTime time.Duration, isPoweredOff bool, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, event := range events {
		switch int(event.Fd) {
		case p.connection:
			p.receiveCommand()
		case control.ListenerDescriptor:
			if err := p.acceptAgent(); err != nil {
				return 0, false, err
			}
		}
	}
	if !p.isRunning {
		return workload.Never, false, nil
	}
	return p.machine.runBatch(), p.machine.isPoweredOff(), nil
}
