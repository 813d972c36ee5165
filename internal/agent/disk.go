package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/virtio/blk"
	"drainless/internal/virtio/vhostuser"
)

const (
	// redialTimeout is how long a registration waits for links that are down. A link
	// is down until its next dial, up to 250 ms after the store node has returned.
	redialTimeout = time.Second
	// linkCheckInterval is the time between two tries within redialTimeout.
	linkCheckInterval = 50 * time.Millisecond
)

var errNotRunnable = errors.New("this host does not have the right to run the VM")

// disk is the path from one vhost-user socket to the store.
type disk struct {
	owner      *vmCopy
	spec       *apiv1.DiskSpec
	socketPath string
	attachment *client.Attachment
	device     *blk.Device
	// idle is nil if the guest always starts its disks.
	idle *idleStorage
	// closers release the parts, in reverse order.
	closers []func() error
	// isHeld is guarded by vm.mutex.
	isHeld bool
}

// openDisk serves disk index of owner, from the files of an earlier agent if
// they exist.
func openDisk(owner *vmCopy, index int) (*disk, error) {
	pathPrefix := filepath.Join(owner.directory, strconv.Itoa(index))
	d := &disk{owner: owner, spec: owner.assignment.Spec.Disks[index], socketPath: pathPrefix + ".sock"}
	err := d.attachStorage(pathPrefix+".state", owner.assignment.Disks[index])
	if err == nil {
		err = d.serveDevice(pathPrefix + ".log")
	}
	if err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

func (d *disk) attachStorage(statePath string, assignment *nodepb.DiskAssignment) error {
	state, err := openMappedFile(statePath, client.StateBytes)
	if err != nil {
		return err
	}
	d.closers = append(d.closers, state.close)
	owner := d.owner
	// The callbacks run on the goroutine of a store link, which must not wait for a VM.
	d.attachment, err = owner.vm.agent.storePool.Attach(client.Config{
		Grant:    assignment.Grant,
		Segments: slices.Clone(assignment.Segments),
		State:    state.bytes,
		OnHeld:   func(vdisk.Epoch) { go owner.handleHeld(d) },
		OnDeposed: func(fence vdisk.Epoch) {
			go owner.vm.update(func(machine *handoff.Machine) { machine.HandleDeposed(owner, fence.GrantNumber()) })
		},
		OnSegment: func(token []byte) { go owner.updateSegments(d.spec.Id, [][]byte{slices.Clone(token)}) },
	})
	if err != nil {
		return err
	}
	d.closers = append(d.closers, func() error { d.attachment.Close(); return nil })
	if err := d.attachment.ImportPositions(assignment.PreviousStoreState); err != nil {
		owner.vm.logger.Warn("ignoring the previous store state", "disk", d.spec.Name, "error", err)
	}
	return nil
}

func (d *disk) serveDevice(logPath string) error {
	queueCount, queueSize := int(d.spec.QueueCount), 1<<bits.Len32(d.spec.QueueDepth-1)
	log, err := openMappedFile(logPath, blk.GetLogBytes(queueCount, queueSize))
	if err != nil {
		return err
	}
	d.closers = append(d.closers, log.close)
	logger := d.owner.vm.logger.With("disk", d.spec.Name)
	d.device, err = blk.New(blk.Config{
		SizeBytes:  d.spec.SizeBytes,
		Serial:     vdisk.ID(d.spec.Id).String(),
		QueueCount: queueCount,
		QueueSize:  queueSize,
		Log:        log.bytes,
		Storage:    d.createDeviceStorage(),
		OnFailure:  func(err error) { logger.Error("the device has stopped", "error", err) },
	})
	if err != nil {
		return err
	}
	if err := os.Remove(d.socketPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.Listen("unix", d.socketPath)
	if err != nil {
		return err
	}
	backend := vhostuser.NewBackend(d.device, log.file, logger)
	d.closers = append(d.closers, backend.Close)
	go func() {
		defer listener.Close()
		if err := backend.Serve(listener); err != nil && d.owner.ctx.Err() == nil {
			logger.Error("the vhost-user socket has failed", "error", err)
		}
	}()
	return nil
}

// registerGrant reports client.ErrUnreachable only if the links are still down at deadline.
func (d *disk) registerGrant(deadline time.Time, done func(client.Registration, error)) {
	d.attachment.Register(func(registration client.Registration, err error) {
		if errors.Is(err, client.ErrUnreachable) && time.Now().Before(deadline) {
			time.AfterFunc(linkCheckInterval, func() { d.registerGrant(deadline, done) })
			return
		}
		done(registration, err)
	})
}

// Start implements vdisk.Storage. Whatever the VMM asks for, a device starts only
// for a running record: a start on any other copy would raise the fence.
func (d *disk) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	// QEMU starts its devices before its vCPUs, so a wait would lengthen its own pause.
	if d.owner.assignment.Spec.GetQemu() == nil {
		d.owner.vm.agent.priority.waitToReplay(d.owner.ctx, d.device.GetPendingCount())
	}
	if !d.owner.permitDiskStart() {
		return nil, errNotRunnable
	}
	return d.attachment.Start(mode, complete)
}

func (d *disk) suspend() {
	d.device.Suspend()
	d.idle.stopHold()
}

// exportState returns the state of a suspended disk, which moves with the VM.
func (d *disk) exportState() *handoff.DiskState {
	return &handoff.DiskState{InflightLog: d.device.ExportLog(), ClientState: d.attachment.ExportState()}
}

func (d *disk) load(state *handoff.DiskState) error {
	if err := d.attachment.ImportState(state.ClientState); err != nil {
		return fmt.Errorf("import the store client's state: %w", err)
	}
	return d.device.ImportLog(state.InflightLog)
}

func (d *disk) close() error {
	var errs []error
	for _, release := range slices.Backward(d.closers) {
		errs = append(errs, release())
	}
	return errors.Join(errs...)
}
