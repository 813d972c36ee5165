package standin

import (
	"os"
	"path/filepath"
)

// shutdownMarker is the path of a file that exists from a Shutdown on, unless the guest has refused
// it. The guest may exit while no agent runs. Without the file, that exit is reported as a loss.
type shutdownMarker string

func newShutdownMarker(directory string) shutdownMarker {
	return shutdownMarker(filepath.Join(directory, "shutdown"))
}

func (m shutdownMarker) create() { _ = os.WriteFile(string(m), nil, 0o600) }

func (m shutdownMarker) remove() { _ = os.Remove(string(m)) }

func (m shutdownMarker) exists() bool {
	_, err := os.Lstat(string(m))
	return err == nil
}
