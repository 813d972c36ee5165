package libvirt

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	golibvirt "github.com/digitalocean/go-libvirt"
	"github.com/google/uuid"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/gate"
)

const stateFileName = "libvirt.json"

// savedState is what the next agent needs of an instance.
type savedState struct {
	// UUID is zero until a domain has claimed the instance.
	UUID       uuid.UUID
	Name       string
	IsIncoming bool
	Gate       gate.Gate
	// IsLaunching is true until the hook "started".
	IsLaunching bool
	// IsHandedOver follows instance.isHandedOver after the pause.
	IsHandedOver bool
	// IsFrozen is set before QEMU gets SIGSTOP, and cleared after SIGCONT.
	IsFrozen bool
	// NeedsAutostart is true from stepEnableAutostart until libvirt has the setting.
	NeedsAutostart bool
	// HasStarted is set once libvirt has finished the incoming migration.
	HasStarted bool
	// ImageID is that of an image that libvirt saves now, or zero. The domain's metadata follows it.
	// Before the first lease it is that of the VM's current image, also in a boot.
	ImageID uint64
	// RestoredImageID is zero unless the guest's memory has come from an image.
	RestoredImageID uint64
	// HasOverriddenID is set if the XML of that image had another id.
	HasOverriddenID bool
	// IsStampWaived is set if that id was the operator's confirmation of an image without a stamp.
	IsStampWaived bool
	// IsStampCurrent is set if a start of a disk has replaced ImageID since the latest lease.
	IsStampCurrent bool
	Taps           []domainxml.Tap
	SocketsByLink  map[string]string
}

func getPIDPath(directory string) string { return filepath.Join(directory, "libvirt.pid") }

// loadState returns the zero value for an instance that no domain has claimed.
func loadState(directory string) (saved savedState, err error) {
	contents, err := os.ReadFile(filepath.Join(directory, stateFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	return saved, json.Unmarshal(contents, &saved)
}

// saveState needs the mutex.
func (i *instance) saveState() error {
	contents, err := json.Marshal(i.saved)
	if err != nil {
		return err
	}
	return atomicfile.Replace(filepath.Join(i.config.Directory, stateFileName), atomicfile.WriteBytes(contents))
}

func (s *savedState) getDomain() golibvirt.Domain {
	return golibvirt.Domain{Name: s.Name, UUID: golibvirt.UUID(s.UUID), ID: -1}
}

// IsGuestRunning asks libvirt whether the vCPUs of the instance in directory run.
func IsGuestRunning(ctx context.Context, directory string) (isRunning bool, err error) {
	saved, err := loadState(directory)
	if err != nil {
		return false, err
	}
	err = daemon.Use(ctx, func(client *golibvirt.Libvirt) error {
		state, _, err := client.DomainGetState(saved.getDomain(), 0)
		isRunning = saved.Gate.HasGranted && golibvirt.DomainState(state) == golibvirt.DomainRunning
		return err
	})
	return isRunning, err
}
