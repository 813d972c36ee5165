package network

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
)

// The first argument of the operator's program.
const (
	actionAttach   = "attach"
	actionActivate = "activate"
	actionDetach   = "detach"
)

const programTimeout = 10 * time.Second

// programScript prints the end of the program's output and then its exit status, which
// the launcher does not report. A fork by the agent itself would stall its disks.
const programScript = `{ timeout -s KILL "$@" 2>&1; printf '\n%d' "$?"; } 2>/dev/null | tail -c 1000`

// runProgram runs the program of the NIC's network, if it has one.
func (n *nic) runProgram(ctx context.Context, action string) error {
	if n.network.Program == "" {
		return nil
	}
	output, err := runScript(ctx, launcher.Command{
		Arguments: []string{"/bin/sh", "-c", programScript, "sh", fmt.Sprint(programTimeout.Seconds()), n.network.Program, action},
		Environment: []string{
			"PATH=" + os.Getenv("PATH"), "TAP=" + n.tapName, "MAC=" + n.address.String(), "NETWORK=" + n.vm.Nics[n.index].Network,
			"VM_NAME=" + n.vm.Name, fmt.Sprintf("VM_ID=%016x", n.vm.Id), fmt.Sprint("NIC_INDEX=", n.index),
		},
		Directory: "/",
	})
	if err != nil {
		return fmt.Errorf("%s %s: %w", n.network.Program, action, err)
	}
	statusIndex := strings.LastIndexByte(output, '\n') + 1
	if status := output[statusIndex:]; status != "0" {
		return fmt.Errorf("%s %s has exited with status %s and the output %q", n.network.Program, action, status, strings.TrimSpace(output[:statusIndex]))
	}
	return nil
}

func runScript(ctx context.Context, command launcher.Command) (string, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return "", err
	}
	defer reader.Close()
	defer writer.Close()
	openNull := func() (*os.File, error) { return os.OpenFile(os.DevNull, os.O_RDWR, 0) }
	if err := process.Start(ctx, command, []process.Opener{openNull, func() (*os.File, error) { return writer, nil }, openNull}); err != nil {
		return "", err
	}
	if err := reader.SetReadDeadline(time.Now().Add(programTimeout + time.Second)); err != nil {
		return "", err
	}
	output, err := io.ReadAll(reader)
	return string(output), err
}
