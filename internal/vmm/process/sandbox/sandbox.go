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
	"slices"
	"strings"
	"time"

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
	"drainless/internal/vmm/process/sandbox/setup"
)

// Policy applies to all VMMs of a host.
type Policy = setup.Policy

// Command describes one VMM.
type Command = setup.Command

// Start is process.Start for a VMM, and returns once its executable runs. After an
// error, or a crash of the caller, either the pid file names the process or it exits
// without running the executable.
func Start(ctx context.Context, command Command, openers []process.Opener) error {
	request := setup.Request{Command: command, StatusDescriptor: len(openers)}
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
		Arguments:     append([]string{setup.ProcessName}, command.Arguments[1:]...),
		Environment:   []string{"GOMAXPROCS=1", setup.RequestVariable + "=" + string(encoded)},
		HasNamespaces: !command.IsDisabled,
	}, append(slices.Clip(openers), func() (*os.File, error) { return writer, nil }))
	if launcher.IsNamespaceError(err) {
		return fmt.Errorf("%w (%s)", err, setup.NamespaceAdvice)
	} else if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = reader.SetReadDeadline(time.Now()) })()
	status, err := io.ReadAll(reader)
	if err != nil {
		return fmt.Errorf("start %s: %w", command.Arguments[0], cmp.Or(ctx.Err(), err))
	}
	if string(status) != setup.StartedStatus {
		return fmt.Errorf("start %s: %s", command.Arguments[0], cmp.Or(strings.TrimPrefix(string(status), setup.StartedStatus), setup.ProcessName+" has exited"))
	}
	return nil
}
