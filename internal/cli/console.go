package cli

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
)

const consolePollInterval = 250 * time.Millisecond

func newVMConsoleCommand() *cobra.Command {
	command, setRun := newOperatorCommand("console NAME", "Print the serial console log of a running QEMU VM")
	follow := command.Flags().BoolP("follow", "f", false, "keep printing new output, also across migrations")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		ctx := command.Context()
		vm, err := client.GetVm(ctx, &apiv1.GetVmRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		if vm.Spec.GetQemu() == nil {
			return fmt.Errorf("VM %q is a stand-in VM, which has no console", vm.Spec.Name)
		}
		var printedOffset uint64
		for {
			guest, err := client.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: vm.Spec.Name, Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE})
			if *follow && ctx.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
			text := selectConsoleText(guest, printedOffset)
			printedOffset = guest.ConsoleEndOffset
			if len(text) > 0 || !*follow {
				err = printConsoleText(command, text, printedOffset)
			}
			if err != nil || !*follow {
				return err
			}
			if clock.Sleep(ctx, consolePollInterval) != nil {
				return nil
			}
		}
	})
}

// selectConsoleText returns what follows printedOffset, or everything if the log
// is shorter than that, as after a cold start.
func selectConsoleText(guest *apiv1.GuestStatus, printedOffset uint64) []byte {
	if newBytes := guest.ConsoleEndOffset - printedOffset; guest.ConsoleEndOffset >= printedOffset && newBytes < uint64(len(guest.Console)) {
		return guest.Console[len(guest.Console)-int(newBytes):]
	}
	return guest.Console
}

// printConsoleText keeps a guest from sending control sequences to the operator's terminal.
func printConsoleText(command *cobra.Command, text []byte, endOffset uint64) error {
	if isJSONOutput(command) {
		return printJSON(command, map[string]any{"text": string(text), "end_offset": endOffset})
	}
	lines := strings.ToValidUTF8(string(bytes.ReplaceAll(text, []byte("\r"), nil)), "?")
	_, err := fmt.Fprint(command.OutOrStdout(), escapeLines(lines))
	return err
}
