package volume

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"drainless/internal/agent/volume/flash"
	"drainless/internal/platform/nbd"
)

const (
	// flashSlot is above the slot of every block device.
	flashSlot = 64

	flashImageExtension  = ".image"
	flashSocketExtension = ".nbd"
)

// flashResources is what the Resources of a VM with a disk for its UEFI variables must also provide.
type flashResources interface {
	mapFlashImage(sizeBytes int) ([]byte, error)
	serveFlash(device *flash.Device) (*Flash, error)
}

// Flash is the flash memory of a VM's UEFI variables.
type Flash struct {
	*flash.Device
	// SocketPath is its NBD server, and ImagePath the file with its contents once it is initialized.
	SocketPath, ImagePath string
}

// GetFlash returns nil if the VM has no disk for UEFI variables.
func (s *Set) GetFlash() *Flash { return s.flash }

func (v *volume) isFlash() bool { return v.slot == flashSlot }

// listBlockVolumes returns the volumes that have a blk.Device.
func (s *Set) listBlockVolumes() []*volume {
	if s.config.Assignment.Spec.UefiVariablesDisk == nil {
		return s.listVolumes()
	}
	return slices.DeleteFunc(slices.Clone(s.listVolumes()), (*volume).isFlash)
}

func (v *volume) serveFlash() error {
	config := &v.set.config
	resources, ok := config.Resources.(flashResources)
	if !ok {
		return fmt.Errorf("serve flash memory from a %T: %w", config.Resources, errors.ErrUnsupported)
	}
	log, err := config.Resources.MapLog(flashSlot, flash.LogBytes)
	if err != nil {
		return err
	}
	device, err := flash.New(flash.Config{
		DiskBytes: v.spec.SizeBytes, Storage: v, Log: log, MapImage: resources.mapFlashImage, Logger: config.Logger,
		OnStored: func() { v.set.postCallback(v.set.handleFlashStored) },
	})
	if err == nil {
		v.set.flash, err = resources.serveFlash(device)
	}
	return err
}

func (s *Set) handleFlashStored() {
	s.isFlashUnstored = false
	s.reportIfHeld()
}

// CheckFlashWait returns an error if a write to the flash memory has delayed a stop of the
// guest, which began at stopStartTime, by more than maxPause. Such a write cannot be carried:
// the next host would let the guest see it complete before it is stored.
func (s *Set) CheckFlashWait(stopStartTime time.Time, maxPause time.Duration) error {
	if s.flash == nil {
		return nil
	}
	if wait := s.flash.GetLastWait(stopStartTime); wait > maxPause {
		return fmt.Errorf("the guest's write of a UEFI variable has delayed its stop by %s, and --max-pause is %s", wait.Round(time.Millisecond), maxPause)
	}
	return nil
}

func (d *Directory) mapFlashImage(sizeBytes int) ([]byte, error) {
	return d.mapFile(flashSlot, flashImageExtension, sizeBytes)
}

func (d *Directory) serveFlash(device *flash.Device) (*Flash, error) {
	served := &Flash{Device: device, SocketPath: d.getFilePath(flashSlot, flashSocketExtension), ImagePath: d.getFilePath(flashSlot, flashImageExtension)}
	listener, err := replaceSocket(served.SocketPath)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		nbd.Serve(ctx, listener, device, d.logger)
	}()
	d.addResource(resource{slot: flashSlot, release: func() error {
		cancel()
		<-ended
		return nil
	}})
	return served, nil
}
