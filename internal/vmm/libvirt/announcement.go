package libvirt

import (
	"cmp"
	"encoding/json"
	"os"
	"time"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/hostapi"
	"drainless/internal/vmm/libvirt/imageid"
)

// announcement is from the hook "migrate" or "restore", which precedes "prepare". If libvirt fails between the
// two, or migrates only a definition, it is taken for the next start. checkProcess refuses a wrong guess.
// It is in a file that the hook "prepare" removes once it has its answer, since it repeats its call to the next agent.
type announcement struct {
	IsIncoming bool
	ImageID    uint64
	Time       time.Time
}

func (d *Driver) getAnnouncementPath(vmID uint64) string {
	return hostapi.GetAnnouncementPath(d.announcementDirectory, vmID)
}

func (d *Driver) announceStart(domain *domainxml.Domain, isIncoming bool) error {
	next := announcement{IsIncoming: isIncoming, Time: time.Now()}
	if !isIncoming {
		next.ImageID = cmp.Or(domain.GetImageID(), imageid.Missing)
	}
	contents, err := json.Marshal(next)
	if err != nil {
		return err
	}
	return atomicfile.Replace(d.getAnnouncementPath(domain.VMID), atomicfile.WriteBytes(contents))
}

// loadAnnouncement returns the zero value for a boot.
func (d *Driver) loadAnnouncement(vmID uint64) (latest announcement) {
	contents, err := os.ReadFile(d.getAnnouncementPath(vmID))
	if err != nil || json.Unmarshal(contents, &latest) != nil || time.Since(latest.Time) >= startTimeout {
		return announcement{}
	}
	return latest
}
