package network

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/launcher"
)

// The first argument of the operator's program.
const (
	actionAttach   = "attach"
	actionActivate = "activate"
	actionDetach   = "detach"
	// actionCheck is run only for a program that has printed checkOffer, since another may mistake it.
	actionCheck = "check"
	checkOffer  = "drainless-actions: check"
)

// statesByCheckStatus has the meaning of each exit status of actionCheck. Any other is no evidence.
var statesByCheckStatus = map[string]apiv1.NetworkState{"0": stateVerified, "1": stateBroken, "75": stateConverging}

const programTimeout = 10 * time.Second

// programScript prints the program's output, and then its first argument and the exit status, which
// the launcher does not report. A fork by the agent itself would stall its disks.
const programScript = `marker=$1; shift; timeout -s KILL "$@" 2>&1; printf '\n%s%d\n' "$marker" "$?"`

const maxOutputBytes = 1000

// runAction runs the program of the NIC's network, if it has one, and returns an error unless that succeeds.
func (p *guestPort) runAction(ctx context.Context, action string) error {
	if p.network.Program == "" {
		return nil
	}
	hasOffer, _, err := p.runProgram(ctx, action)
	if hasOffer && action != actionDetach && !p.hasProgramCheck.Swap(true) {
		if err := os.WriteFile(p.checkMarkerPath, nil, 0o600); err != nil {
			p.driver.config.Logger.Warn("a later agent will not run the network program's check", "vm", p.vm.Name, "error", err)
		}
	}
	return err
}

func (n *nic) runProgramCheck(ctx context.Context) checkResult {
	_, status, err := n.runProgram(ctx, actionCheck)
	result := checkResult{State: cmp.Or(statesByCheckStatus[status], stateUnverified)}
	if err != nil {
		result.Reason = err.Error()
	}
	return result
}

// runProgram returns an error unless status is "0".
func (n *nic) runProgram(ctx context.Context, action string) (hasOffer bool, status string, err error) {
	marker := rand.Text()
	output, status, err := runScript(ctx, marker, func(line string) { hasOffer = hasOffer || line == checkOffer+"\n" }, launcher.Command{
		Arguments: []string{"/bin/sh", "-c", programScript, "sh", marker, fmt.Sprint(programTimeout.Seconds()), n.network.Program, action},
		Environment: []string{
			"PATH=" + os.Getenv("PATH"), "TAP=" + n.tapName, "MAC=" + n.address.String(), "NETWORK=" + n.vm.Nics[n.index].Network,
			"VM_NAME=" + n.vm.Name, fmt.Sprintf("VM_ID=%016x", n.vm.Id), fmt.Sprint("NIC_INDEX=", n.index),
		},
		Directory: "/",
	})
	if err != nil {
		err = fmt.Errorf("%s %s: %w", n.network.Program, action, err)
	} else if status != "0" {
		err = fmt.Errorf("%s %s has exited with status %s and the output %q", n.network.Program, action, status, strings.TrimSpace(output))
	}
	return hasOffer, status, err
}

// runScript returns the end of the output at the line with marker. A process that the program
// has left running may keep the pipe open for longer, and its output is discarded.
func runScript(ctx context.Context, marker string, handleLine func(string), command launcher.Command) (output, status string, err error) {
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
		handleLine(string(line))
		output += string(line)
		output = output[max(0, len(output)-maxOutputBytes):]
	}
}
