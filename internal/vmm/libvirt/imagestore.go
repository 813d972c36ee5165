package libvirt

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/nodepb"
)

// maxListedImageCount keeps the reports of one session within its queue. A restore on this host still sends an older one.
const maxListedImageCount = 256

// imageStore is a directory with the last nodepb.SavedImage of each VM that has ended on this host, named by the VM's id.
// It outlasts a reboot before the controller has had the report, and a restore of records that lack the image.
type imageStore string

func (s imageStore) getPath(vmID uint64) string {
	return filepath.Join(string(s), fmt.Sprintf("%016x", vmID))
}

// loadImage returns nil unless the VM has a readable file. The controller then decides by its own record.
func (s imageStore) loadImage(vmID uint64) *nodepb.SavedImage {
	image := &nodepb.SavedImage{}
	if contents, err := os.ReadFile(s.getPath(vmID)); err != nil || proto.Unmarshal(contents, image) != nil {
		return nil
	}
	return image
}

// saveImage keeps the disks' states of an image with the same id, since a start whose guest has not run may have had an outdated image.
func (s imageStore) saveImage(vmID uint64, image *nodepb.SavedImage) error {
	if stored := s.loadImage(vmID); stored.GetId() == image.Id && len(stored.DiskStates) > 0 {
		stored.GrantNumber, image = image.GrantNumber, stored
	}
	contents, err := proto.Marshal(image)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceDurably(s.getPath(vmID), atomicfile.WriteBytes(contents))
}

// listVMs returns the ids of the VMs with the latest files.
func (s imageStore) listVMs() (vmIDs []uint64, err error) {
	entries, err := os.ReadDir(string(s))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	saveTimes := map[uint64]time.Time{}
	for _, entry := range entries {
		vmID, nameErr := strconv.ParseUint(entry.Name(), 16, 64)
		if info, infoErr := entry.Info(); cmp.Or(nameErr, infoErr) == nil {
			vmIDs, saveTimes[vmID] = append(vmIDs, vmID), info.ModTime()
		}
	}
	slices.SortFunc(vmIDs, func(first, second uint64) int { return saveTimes[second].Compare(saveTimes[first]) })
	return vmIDs[:min(len(vmIDs), maxListedImageCount)], err
}

// ReportStoredImages follows each Hello, so that neither a snapshot nor a restore on another host misses an image.
func (d *Driver) ReportStoredImages() error {
	if d.config.URI == "" {
		return nil
	}
	vmIDs, err := d.images.listVMs()
	for _, vmID := range vmIDs {
		d.config.SendRequest(&nodepb.DomainRequest{VmId: vmID, StoredImage: d.images.loadImage(vmID)})
	}
	return err
}
