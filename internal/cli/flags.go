package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/settings"
	"drainless/internal/rpc/vdisk"
)

// choiceValue is a flag with a fixed set of values, in any letter case. The first is the default.
type choiceValue struct {
	value   string
	choices []string
}

func newChoiceValue(choices ...string) *choiceValue {
	return &choiceValue{value: choices[0], choices: choices}
}

func (v *choiceValue) String() string { return v.value }
func (v *choiceValue) Type() string   { return "string" }

func (v *choiceValue) Set(text string) error {
	text = strings.ToLower(text)
	if !slices.Contains(v.choices, text) {
		return fmt.Errorf("expected one of %s", strings.Join(v.choices, ", "))
	}
	v.value = text
	return nil
}

// alignedSizeValue is a settings.ByteCount that is a positive multiple of the block size.
type alignedSizeValue struct{ *settings.ByteCount }

func newAlignedSizeValue(target *uint64, defaultBytes uint64) alignedSizeValue {
	*target = defaultBytes
	return alignedSizeValue{(*settings.ByteCount)(target)}
}

func (v alignedSizeValue) Set(text string) error {
	if err := v.ByteCount.Set(text); err != nil {
		return err
	}
	if byteCount := uint64(*v.ByteCount); byteCount == 0 || byteCount%vdisk.BlockBytes != 0 {
		return fmt.Errorf("%d bytes is not a positive multiple of 4KiB; use a binary unit, such as 64MiB or 1GiB", byteCount)
	}
	return nil
}

// DurationValue is a flag for a duration that is not negative.
type DurationValue time.Duration

// Type implements pflag.Value.
func (v *DurationValue) Type() string { return "duration" }

func (v *DurationValue) String() string {
	if *v == 0 {
		return "0"
	}
	return time.Duration(*v).String()
}

// Set implements pflag.Value.
func (v *DurationValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration < 0 {
		return errors.New("expected a duration such as 80ms or 5m")
	}
	*v = DurationValue(duration)
	return nil
}

// BindHandoffModeFlag declares --handoff, and returns the function that reads it.
func BindHandoffModeFlag(flags *pflag.FlagSet) func() apiv1.HandoffMode {
	mode := newChoiceValue("drainless", "drain")
	flags.Var(mode, "handoff", "drainless, or drain to wait inside the pause for pending requests")
	return func() apiv1.HandoffMode {
		if mode.value == "drain" {
			return apiv1.HandoffMode_HANDOFF_MODE_DRAIN
		}
		return apiv1.HandoffMode_HANDOFF_MODE_DRAINLESS
	}
}

// bindHandoffFlags declares the flags of a migration, and returns the function that reads them.
func bindHandoffFlags(flags *pflag.FlagSet) func() *apiv1.HandoffOptions {
	options := &apiv1.HandoffOptions{}
	getMode := BindHandoffModeFlag(flags)
	flags.Var((*DurationValue)(&options.MaxPauseNs), "max-pause", "pause after which an attempt rolls back (default: the source host's --max-pause)")
	flags.Var((*settings.ByteCount)(&options.BandwidthBytesPerSecond), "bandwidth", "limit on each attempt's pre-copy, per second (default: none)")
	bindMaxThrottleFlag(flags, &options.MaxThrottle)
	return func() *apiv1.HandoffOptions {
		options.Mode = getMode()
		return options
	}
}

func bindNoWaitFlag(flags *pflag.FlagSet) *bool {
	return flags.Bool("no-wait", false, "return once the controller has accepted the request")
}

// bindRequiredFlag declares a string flag that must be set.
func bindRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.Flags().String(name, "", usage+" (required)")
	cobra.CheckErr(command.MarkFlagRequired(name))
	return value
}

// CheckWritableFile finds a bad path before a long operation instead of after it.
func CheckWritableFile(path string) error {
	info, err := os.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return unix.Access(filepath.Dir(path), unix.W_OK)
	case err != nil:
		return err
	case info.IsDir():
		return unix.EISDIR
	}
	return unix.Access(path, unix.W_OK)
}

// checkReplaceableFile refuses a path that a rename would replace instead of writing to.
func checkReplaceableFile(path string) error {
	if info, err := os.Lstat(path); path == "-" {
		return FormatUsageError("FILE is -, but this file cannot go to standard output; name a file")
	} else if err == nil && !info.Mode().IsRegular() {
		return FormatUsageError("%s exists and is not a regular file", path)
	} else if err := CheckWritableFile(path); err != nil {
		return FormatUsageError("%s: %w", path, err)
	}
	return nil
}
