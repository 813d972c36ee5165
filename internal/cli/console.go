package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/apiclient"
)

const (
	// The time between two reads of a quiet console doubles from the first of these to the second.
	minConsolePollInterval = 10 * time.Millisecond
	maxConsolePollInterval = 250 * time.Millisecond
	// consoleQuietTimeout is how long the guest must print nothing after the end of standard input.
	consoleQuietTimeout = 2 * time.Second
	// detachKey is Ctrl-].
	detachKey = "\x1d"
)

// consoleSession reads and writes the console of one VM, on whichever host runs it.
type consoleSession struct {
	client *apiclient.Client
	vmName string
	// endOffset is the end of the text that readText has returned.
	endOffset uint64
	// logID identifies the log to which endOffset refers, or is zero if that is unknown.
	logID uint64
	// isInputAccepted is true if relayText has waited for input, and the guest has accepted all that it received.
	isInputAccepted bool
}

func newVMConsoleCommand() *cobra.Command {
	command, setRun := newOperatorCommand("console NAME", "Print or use the serial console of a running QEMU VM")
	follow := command.Flags().BoolP("follow", "f", false, "keep printing new output, also across migrations")
	isInteractive := command.Flags().BoolP("interactive", "i", false, "also send standard input, and pass control sequences on; Ctrl-] detaches")
	return setRun(func(command *cobra.Command, client *apiclient.Client, arguments []string) error {
		if *isInteractive && IsJSONOutput(command) {
			return FormatUsageError("--interactive has no JSON output")
		}
		vm, err := client.GetVm(command.Context(), &apiv1.GetVmRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		if vm.Spec.GetQemu() == nil {
			return fmt.Errorf("VM %q is a stand-in VM, which has no console", vm.Spec.Name)
		}
		session := &consoleSession{client: client, vmName: vm.Spec.Name}
		if *isInteractive {
			return session.attachTerminal(command)
		}
		if err = session.printLog(command, *follow); *follow && command.Context().Err() != nil {
			return nil
		}
		return err
	})
}

func (s *consoleSession) readText(ctx context.Context) ([]byte, error) {
	guest, err := s.client.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: s.vmName, Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE, ConsoleOffset: s.endOffset})
	if err != nil {
		return nil, err
	}
	if s.logID != 0 && guest.ConsoleLogId != 0 && guest.ConsoleLogId != s.logID {
		s.logID, s.endOffset = 0, 0
		return s.readText(ctx)
	}
	text := selectConsoleText(guest, s.endOffset)
	s.logID, s.endOffset = guest.ConsoleLogId, guest.ConsoleEndOffset
	return text, nil
}

// selectConsoleText returns what follows printedOffset, or everything if the log
// is shorter than that, as after a cold start.
func selectConsoleText(guest *apiv1.GuestStatus, printedOffset uint64) []byte {
	if newBytes := guest.ConsoleEndOffset - printedOffset; guest.ConsoleEndOffset >= printedOffset && newBytes < uint64(len(guest.Console)) {
		return guest.Console[len(guest.Console)-int(newBytes):]
	}
	return guest.Console
}

func (s *consoleSession) printLog(command *cobra.Command, follow bool) error {
	for {
		text, err := s.readText(command.Context())
		if incompleteBytes := countIncompleteRuneBytes(text); follow {
			text, s.endOffset = text[:len(text)-incompleteBytes], s.endOffset-uint64(incompleteBytes)
		}
		if err == nil && (len(text) > 0 || !follow) {
			err = printConsoleText(command, text, s.endOffset)
		}
		if err != nil || !follow {
			return err
		}
		if err := clock.Sleep(command.Context(), maxConsolePollInterval); err != nil {
			return err
		}
	}
}

// countIncompleteRuneBytes returns the length of the unfinished UTF-8 character at the end of text.
func countIncompleteRuneBytes(text []byte) int {
	for count := min(len(text), utf8.UTFMax-1); count > 0; count-- {
		if !utf8.FullRune(text[len(text)-count:]) {
			return count
		}
	}
	return 0
}

// printConsoleText keeps a guest from sending control sequences to the operator's terminal.
func printConsoleText(command *cobra.Command, text []byte, endOffset uint64) error {
	if IsJSONOutput(command) {
		return PrintJSON(command, map[string]any{"text": string(text), "end_offset": endOffset})
	}
	lines := strings.ToValidUTF8(string(bytes.ReplaceAll(text, []byte("\r"), nil)), "?")
	_, err := fmt.Fprint(command.OutOrStdout(), escapeLines(lines))
	return err
}

func (s *consoleSession) attachTerminal(command *cobra.Command) error {
	ctx, detach := context.WithCancelCause(command.Context())
	defer detach(nil)
	var onDetachKey func()
	if descriptor := int(os.Stdin.Fd()); command.InOrStdin() == os.Stdin && term.IsTerminal(descriptor) {
		PrintProgress(command, "Attached to the console of %s. Ctrl-] detaches.", s.vmName)
		previousState, err := term.MakeRaw(descriptor)
		if err != nil {
			return fmt.Errorf("put the terminal into raw mode: %w", err)
		}
		defer func() {
			_ = term.Restore(descriptor, previousState) // It fails only if the terminal is gone.
			command.PrintErrln()
		}()
		onDetachKey = func() { detach(nil) }
	}
	// The buffer lets the detach key through while the guest takes no input.
	inputs := make(chan []byte, 1024)
	go func() {
		defer close(inputs)
		if err := readConsoleInput(command.InOrStdin(), inputs, onDetachKey); !errors.Is(err, io.EOF) {
			detach(fmt.Errorf("%w: %w", errReadInput, err))
		}
	}()
	err := s.relayText(ctx, inputs, command.OutOrStdout())
	if cause := context.Cause(ctx); errors.Is(cause, errReadInput) {
		return cause
	}
	if isRedirected := onDetachKey == nil; ctx.Err() == nil || isRedirected && (!s.isInputAccepted || len(inputs) > 0) {
		return err
	}
	return nil
}

var errReadInput = errors.New("read standard input")

// readConsoleInput returns io.EOF at the end of source or at the detach key. Without onDetachKey, that key is ordinary input.
func readConsoleInput(source io.Reader, inputs chan<- []byte, onDetachKey func()) error {
	for buffer := make([]byte, apiv1.MaxConsoleInputBytes); ; {
		count, err := source.Read(buffer)
		if onDetachKey != nil && bytes.Contains(buffer[:count], []byte(detachKey)) {
			onDetachKey()
			return io.EOF
		}
		if count > 0 {
			inputs <- bytes.Clone(buffer[:count])
		}
		if err != nil {
			return err
		}
	}
}

// relayText runs until inputs is closed, the guest has taken all of them and its output has ended.
func (s *consoleSession) relayText(ctx context.Context, inputs <-chan []byte, output io.Writer) error {
	var unsent []byte
	for activeTime := time.Now(); inputs != nil || time.Since(activeTime) < consoleQuietTimeout; {
		if len(unsent) > 0 {
			guest, err := s.client.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: s.vmName, Action: apiv1.GuestAction_GUEST_ACTION_WRITE_CONSOLE, ConsoleInput: unsent})
			if err != nil {
				return err
			}
			if unsent = unsent[min(int(guest.AcceptedInputBytes), len(unsent)):]; guest.AcceptedInputBytes > 0 {
				activeTime = time.Now()
			}
			s.isInputAccepted = len(unsent) == 0
		}
		text, err := s.readText(ctx)
		if err == nil && len(text) > 0 {
			activeTime = time.Now()
			_, err = output.Write(text)
		}
		if err != nil {
			return err
		}
		nextInputs, isOpen := inputs, true
		if len(unsent) > 0 {
			nextInputs = nil
		}
		select {
		case unsent, isOpen = <-nextInputs:
		case <-time.After(min(max(time.Since(activeTime), minConsolePollInterval), maxConsolePollInterval)):
		case <-ctx.Done():
			return ctx.Err()
		}
		if s.isInputAccepted = len(unsent) == 0; !isOpen {
			inputs = nil
		}
	}
	return nil
}
