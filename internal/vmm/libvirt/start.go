package libvirt

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/google/uuid"

	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/imageid"
)

const (
	// startTimeout bounds each wait of a hook, and the time from a claim until libvirt has a process.
	startTimeout    = 30 * time.Second
	requestInterval = 100 * time.Millisecond
	// refusalDelay is how long a refused request is repeated, since the controller may not know yet that the domain has ended elsewhere.
	refusalDelay = 2 * time.Second
)

// pendingStart is a hook "prepare" that waits for an instance.
type pendingStart struct {
	request *nodepb.DomainRequest
	answer  *nodepb.DomainAnswer
	// overriddenID is that of the image's XML if the request has another, which is that of the VM's current image.
	overriddenID uint64
}

// HandleAnswer takes the controller's answer to Config.SendRequest.
func (d *Driver) HandleAnswer(answer *nodepb.DomainAnswer) {
	d.update(func() {
		for _, start := range d.starts {
			if start.request.RequestId == answer.RequestId {
				start.answer = answer
			}
		}
	})
}

// prepareDomain returns once the domain's sockets exist. For a cold start, this host then has the right to run it.
func (d *Driver) prepareDomain(ctx context.Context, domain *domainxml.Domain) error {
	start := &pendingStart{request: &nodepb.DomainRequest{RequestId: max(1, rand.Uint64()), VmId: domain.VMID, StoredImage: d.images.loadImage(domain.VMID)}}
	announced := d.loadAnnouncement(domain.VMID)
	// A guest that exists already must be able to move and to be restored.
	if err := domain.CheckReconnectTimeouts(); err != nil && announced == (announcement{}) {
		return err
	}
	err := d.checkEmulator(ctx, domain)
	if err != nil {
		return err
	}
	d.update(func() {
		switch {
		case d.starts[domain.VMID] != nil:
			err = errors.New("another domain with the same lease is starting on this host")
		case domain.Type != "kvm" && !d.config.AllowsUnsafeVMMs:
			err = fmt.Errorf("the domain has the type %q, under which a guest executes stale code after a disk read; use kvm, or give the agent --allow-unsafe-vmms for tests", domain.Type)
		default:
			start.request.IsIncoming, start.request.SavedImageId = announced.IsIncoming, announced.ImageID
			d.starts[domain.VMID] = start
		}
	})
	if err != nil {
		return err
	}
	i, err := d.waitForInstance(ctx, start)
	if err == nil {
		err = i.claimForDomain(domain, start)
	}
	d.update(func() {
		delete(d.starts, domain.VMID)
		for _, other := range d.instances {
			if err != nil && (other == i || other.start == start && !other.isClaimed()) {
				other.refusal = err
				other.markExited("failed")
			}
		}
	})
	return err
}

// waitForInstance sends no request for an incoming instance that a drain has created.
func (d *Driver) waitForInstance(ctx context.Context, start *pendingStart) (found *instance, err error) {
	request, xmlID, startTime := start.request, start.request.SavedImageId, time.Now()
	for {
		var answer *nodepb.DomainAnswer
		var hasInstance bool
		isFound := func() bool {
			answer, found = start.answer, d.findInstance(func(i *instance) bool {
				return i.config.Spec.Id == request.VmId && i.saved.IsIncoming == request.IsIncoming && !i.isClaimed() && i.isUsable()
			})
			hasInstance = found != nil && request.IsIncoming
			// Only an accepted request proves that a saved image is current.
			return hasInstance || found != nil && found.saved.Gate.IsOpen() && answer.GetIsAccepted()
		}
		if d.read(func() { isFound() }); !hasInstance {
			d.config.SendRequest(request)
		}
		intervalCtx, cancel := context.WithTimeout(ctx, requestInterval)
		err := d.waitUntil(intervalCtx, isFound)
		switch cancel(); {
		case err == nil:
			return found, nil
		case answer.GetIsInactive() && request.IsIncoming && !answer.IsAccepted:
			// No source exists, so this start follows `virsh migrate --offline`.
			request = &nodepb.DomainRequest{RequestId: max(1, rand.Uint64()), VmId: request.VmId}
			d.update(func() { start.request, start.answer = request, nil })
		case answer.GetIsRefused() && !answer.IsAccepted && request.SavedImageId != 0 && imageid.CanOverride(answer.CurrentImageId, xmlID):
			// The image may have been saved with other XML. Its memory decides before the guest runs.
			request = &nodepb.DomainRequest{RequestId: max(1, rand.Uint64()), VmId: request.VmId, SavedImageId: answer.CurrentImageId, StoredImage: request.StoredImage}
			d.update(func() { start.request, start.answer, start.overriddenID = request, nil, xmlID })
		case answer.GetIsRefused() && (answer.IsAccepted || time.Since(startTime) >= refusalDelay):
			return nil, errors.New(answer.Reason)
		case ctx.Err() != nil && answer == nil:
			return nil, fmt.Errorf("no controller has answered within %s", startTimeout)
		case ctx.Err() != nil:
			return nil, fmt.Errorf("the VM is not ready after %s: %s", startTimeout, cmp.Or(answer.Reason, "'drainless vm show' has the reason"))
		}
	}
}

func (i *instance) claimForDomain(domain *domainxml.Domain, start *pendingStart) error {
	id, err := uuid.Parse(domain.UUID)
	imageID := start.request.SavedImageId
	if err = cmp.Or(err, domain.CheckSpec(i.config.Spec, imageID != 0)); err == nil && imageID != 0 {
		i.driver.read(func() {
			if err = errNoRight; i.isUsable() {
				err = i.config.Disks.ImportSavedStates(start.answer.SavedDiskStates)
			}
		})
	}
	if err != nil {
		return err
	}
	i.driver.update(func() {
		i.saved.UUID, i.saved.Name, i.saved.ImageID, i.saved.SocketsByLink = id, domain.Name, cmp.Or(imageID, i.saved.ImageID), map[string]string{}
		i.saved.RestoredImageID, i.saved.HasOverriddenID, i.saved.IsStampWaived = imageID, start.overriddenID != 0, start.overriddenID == imageid.RemoveStamp(imageID)
		if i.isUsable() && domain.CanExceedMemoryTable() {
			i.config.Disks.RequireMemorySlots()
		}
		for index, disk := range i.config.Spec.Disks {
			i.saved.SocketsByLink[domainxml.GetSocketPath(disk.Id)] = i.config.DiskSockets[index]
		}
		err = i.saveState()
	})
	time.AfterFunc(startTimeout, func() {
		i.driver.update(func() {
			if i.pid == 0 {
				i.markExited("failed")
			}
		})
	})
	return cmp.Or(err, i.publishSockets())
}
