package hostapi

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"drainless/internal/platform/clock"
)

// A domain without a VM starts without the controller and the agent, so a file keeps it off a host that may reboot.
// The agent creates the file and then counts the domains. The hook "started" reads it after the
// domain is countable. So either the start fails, or the host is not reported safe.

// uncordonTimeout covers the time from an uncordon until the agent has removed the file.
const uncordonTimeout = 2 * time.Second

var errMayReboot = errors.New("this host was reported safe to reboot, so it starts no domain; end its wave, or run 'drainless host uncordon'")

func getRebootMarkPath(socketPath string) string {
	return filepath.Join(filepath.Dir(socketPath), "may-reboot")
}

// SetRebootMark makes the hook refuse or admit the domains without a VM, until the host's boot ends.
func SetRebootMark(socketPath string, mayReboot bool) error {
	if mayReboot {
		return os.WriteFile(getRebootMarkPath(socketPath), nil, 0o600)
	}
	return os.RemoveAll(getRebootMarkPath(socketPath))
}

func checkRebootMark(ctx context.Context, socketPath string) error {
	ctx, cancel := context.WithTimeout(ctx, uncordonTimeout)
	defer cancel()
	for {
		if _, err := os.Stat(getRebootMarkPath(socketPath)); errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if clock.Sleep(ctx, retryInterval) != nil {
			return errors.Join(errMayReboot, err)
		}
	}
}
