package hostapi

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm/libvirt/daemon"
	"drainless/internal/vmm/libvirt/domainxml"
	"drainless/internal/vmm/libvirt/imageid"
	"drainless/internal/vmm/process"
)

// hookTimeout exceeds each of the agent's own timeouts, so it ends only the wait for an agent that is frozen or down.
const hookTimeout = 45 * time.Second

// RunHook is libvirt's QEMU hook. It calls no agent for a domain without a VM.
func RunHook(ctx context.Context, socketPath string, operation Operation, reason, domainXML string) error {
	if !slices.Contains([]Operation{Migrate, Restore, Prepare, Started, Release}, operation) {
		return nil
	}
	var identity struct {
		Name string    `xml:"name"`
		UUID uuid.UUID `xml:"uuid"`
	}
	if err := xml.Unmarshal([]byte(domainXML), &identity); err != nil {
		return fmt.Errorf("parse the domain's XML: %w", err)
	}
	if operation == Prepare && strings.HasPrefix(identity.Name, daemon.ProbeNamePrefix) {
		return daemon.ErrProbe
	}
	markerPath := getMarkerPath(socketPath, identity.UUID)
	if operation == Prepare || operation == Release {
		_ = os.Remove(markerPath) // Most domains have none.
		RemovePauseMark(socketPath, identity.UUID)
	}
	domain, err := domainxml.Parse(domainXML)
	if errors.Is(err, domainxml.ErrNoVM) {
		if operation == Prepare || operation == Started {
			return checkRebootMark(ctx, socketPath)
		}
		return nil
	} else if err != nil {
		return err
	}
	_ = createImageDirectory(socketPath) // The agent logs each image that it cannot store.
	request := Request{Operation: operation, XML: domainXML, Reason: reason}
	switch operation {
	case Prepare:
		defer os.Remove(GetAnnouncementPath(filepath.Dir(socketPath), domain.VMID)) // A boot has none.
		err = os.WriteFile(markerPath, nil, 0o600)
	case Started:
		err = daemon.CheckArrival(daemon.StateDirectory, identity.Name)
		// A restore has loaded the memory by now. The agent refuses an image that needs the stamps.
		request.Stamps, _ = imageid.ReadStamps(process.ReadLivePID(filepath.Join(daemon.StateDirectory, identity.Name+".pid")))
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	call := Call
	if operation == Prepare || operation == Restore {
		call = CallWithRetries // At boot, libvirt may start its domains before the agent listens.
	}
	return call(ctx, socketPath, request)
}

// ImageDirectory is where the agent stores what completes libvirt's saved images.
const ImageDirectory = "/var/lib/drainless-libvirt"

// createImageDirectory gives ImageDirectory to the owner of the socket's directory, since the agent cannot create it.
func createImageDirectory(socketPath string) error {
	var info unix.Stat_t
	if err := unix.Stat(filepath.Dir(socketPath), &info); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(ImageDirectory), 0o755), os.MkdirAll(ImageDirectory, 0o700), os.Lchown(ImageDirectory, int(info.Uid), -1))
}

// GetAnnouncementPath returns the file in which the agent keeps a VM's hook "migrate" or "restore" for the next "prepare".
func GetAnnouncementPath(directory string, vmID uint64) string {
	return filepath.Join(directory, fmt.Sprintf("announcement-%016x", vmID))
}

func getMarkerPath(socketPath string, id uuid.UUID) string {
	return filepath.Join(filepath.Dir(socketPath), "domain-"+id.String())
}

// HasVM reports whether the hook has prepared the domain with id for a VM.
func HasVM(socketPath string, id uuid.UUID) bool {
	_, err := os.Stat(getMarkerPath(socketPath, id))
	return err == nil
}
