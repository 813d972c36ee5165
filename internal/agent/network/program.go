package network

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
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

// programScript prints the program's output, and then its first argument and the exit status, which
// the launcher does not report. A fork by the agent itself would stall its disks.
const programScript = `marker=$1; shift; timeout -s KILL "$@" 2>&1; printf '\n%s%d\n' "$marker" "$?"`

const maxOutputBytes = 1000

// runProgram runs the program of the NIC's network, if it has one.
func (n *nic) runProgram(ctx context.Context, action string) error {
	if n.network.Program == "" {
		return nil
	}
	marker := rand.Text()
	output, status, err := runScript(ctx, marker, launcher.Command{
		Arguments: []string{"/bin/sh", "-c", programScript, "sh", marker, fmt.Sprint(programTimeout.Seconds()), n.network.Program, action},
		Environment: []string{
			"PATH=" + os.Getenv("PATH"), "TAP=" + n.tapName, "MAC=" + n.address.String(), "NETWORK=" + n.vm.Nics[n.index].Network,
			"VM_NAME=" + n.vm.Name, fmt.Sprintf("VM_ID=%016x", n.vm.Id), fmt.Sprint("NIC_INDEX=", n.index),
		},
		Directory: "/",
	})
	if err != nil {
		return fmt.Errorf("%s %s: %w", n.network.Program, action, err)
	}
	if status != "0" {
		return fmt.Errorf("%s %s has exited with status %s and the output %q", n.network.Program, action, status, strings.TrimSpace(output))
	}
	return nil
}

// runScript returns the end of the output at the line with marker. A process that the program
// has left running may keep the pipe open for longer, and its output is discarded.
func runScript(ctx context.Context, marker string, command launcher.Command) (output, status string, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return "", "", err
	}
	defer func() {
		go func() {
			defer reader.Close()
			_ = reader.SetReadDeadline(time.Time{})
			_, _ = io.Copy(io.Discard, reader)
		}()
	}()
	defer writer.Close()
	openNull := func() (*os.File, error) { return os.OpenFile(os.DevNull, os.O_RDWR, 0) }
	if err := process.Start(ctx, command, []process.Opener{openNull, func() (*os.File, error) { return writer, nil }, openNull}); err != nil {
		return "", "", err
	}
	if err := reader.SetReadDeadline(time.Now().Add(programTimeout + time.Second)); err != nil {
		return "", "", err
	}
	for lines := bufio.NewReader(reader); ; {
		line, err := lines.ReadSlice('\n')
		if status, isLast := strings.CutPrefix(string(line), marker); isLast {
			return output, strings.TrimSpace(status), nil
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return "", "", err
		}
		output += string(line)
		output = output[max(0, len(output)-maxOutputBytes):]
	}
}
