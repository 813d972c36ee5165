package hostapi

import (
	"os"
	"path/filepath"

	"github.com/google/uuid"
)

// A pause mark is a file by which the lease server tells the next agent of a stop of the vCPUs. libvirtd may be down by then.

func getPauseMarkPath(socketPath string, id uuid.UUID) string {
	return filepath.Join(filepath.Dir(socketPath), "paused-"+id.String())
}

// CreatePauseMark follows a ReleaseLease of the domain with id that no agent has answered.
func CreatePauseMark(socketPath string, id uuid.UUID) error {
	return os.WriteFile(getPauseMarkPath(socketPath, id), nil, 0o600)
}

// HasPauseMark reports whether the domain with id has one.
func HasPauseMark(socketPath string, id uuid.UUID) bool {
	_, err := os.Stat(getPauseMarkPath(socketPath, id))
	return err == nil
}

// RemovePauseMark precedes a start of the vCPUs, or follows the end of the domain.
func RemovePauseMark(socketPath string, id uuid.UUID) {
	_ = os.Remove(getPauseMarkPath(socketPath, id)) // Most domains have none.
}
