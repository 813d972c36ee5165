// Package sandbox confines a VMM to its own VM, without any privilege of the agent.
//
// The launcher starts this executable in new user and pid namespaces. That setup
// process enters the other namespaces, builds a root file system, drops its
// capabilities and executes the VMM. The VMM is then process 1 of its namespace, so
// its descendants end with it. See journal/decisions/vmm-confinement.md.
package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
)

// Policy applies to all VMMs of a host.
type Policy struct {
	// IsDisabled gives VMMs all the access of the agent's user. It is for hosts without
	// user namespaces, such as most containers, and only for trusted guests.
	IsDisabled bool
	// SharedPaths are readable, in addition to the system's programs and libraries.
	SharedPaths []string
	// HiddenDirectories are absent or empty even if they are below a shared path.
	HiddenDirectories []string
}

// Command describes one VMM. Its working directory is a small private tmpfs.
type Command struct {
	Policy
	// Arguments begins with the path of the executable.
	Arguments   []string
	Environment []string
	// PIDFile is an absolute path, for process.SignalRecorded. Its directory is readable, and the
	// sockets and FIFOs in it are usable.
	PIDFile string
	// NeedsInstallation shares the files that are installed with the executable.
	NeedsInstallation bool
	// WritablePaths are directories and devices. A missing one is left out.
	WritablePaths []string
	// DeniesSchedulerCalls keeps the VMM from giving itself real-time priority.
	DeniesSchedulerCalls bool
}

// setupRequest is the setup process's input.
type setupRequest struct {
	Command
	// StatusDescriptor is a pipe that receives startedStatus, and then the text of any error.
	StatusDescriptor int
	// Descriptors are those that the VMM inherits.
	Descriptors []int
}

const (
	setupName       = "drainless-sandbox"
	requestVariable = "SANDBOX_REQUEST"
	startedStatus   = "started\n"
	namespaceAdvice = "confining a VMM needs unprivileged user namespaces and an uncovered /proc; for trusted guests, set --unconfined-vmms or DRAINLESS_HOST_UNCONFINED_VMMS=true"
)

// Start is process.Start for a VMM, and returns once its executable runs. After an
// error, or a crash of the caller, either the pid file names the process or it exits
// without running the executable.
func Start(ctx context.Context, command Command, openers []process.Opener) error {
	request := setupRequest{Command: command, StatusDescriptor: len(openers)}
	for descriptor, open := range openers {
		if open != nil {
			request.Descriptors = append(request.Descriptors, descriptor)
		}
	}
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return err
	}
	defer reader.Close()
	defer writer.Close()
	err = process.Start(ctx, launcher.Command{
		Executable:    "/proc/self/exe",
		Arguments:     append([]string{setupName}, command.Arguments[1:]...),
		Environment:   []string{"GOMAXPROCS=1", requestVariable + "=" + string(encoded)},
		HasNamespaces: !command.IsDisabled,
	}, append(slices.Clip(openers), func() (*os.File, error) { return writer, nil }))
	if launcher.IsNamespaceError(err) {
		return fmt.Errorf("%w (%s)", err, namespaceAdvice)
	} else if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = reader.SetReadDeadline(time.Now()) })()
	status, err := io.ReadAll(reader)
	if err != nil {
		return fmt.Errorf("start %s: %w", command.Arguments[0], cmp.Or(ctx.Err(), err))
	}
	if string(status) != startedStatus {
		return fmt.Errorf("start %s: %s", command.Arguments[0], cmp.Or(strings.TrimPrefix(string(status), startedStatus), setupName+" has exited"))
	}
	return nil
}

func (c *Command) getWorkingDirectory() string { return filepath.Join(c.getDirectory(), "work") }

func (c *Command) getDirectory() string { return filepath.Dir(c.PIDFile) }
