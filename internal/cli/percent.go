package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

func bindMaxThrottleFlag(flags *pflag.FlagSet, fraction **float64) {
	flags.Var(percentValue{fraction}, "max-throttle", "largest share of time for which pre-copy may stop the guest; a VM that needs more stays where it is (default 99%)")
}

// percentValue is a flag such as 50% for an optional fraction.
type percentValue struct{ fraction **float64 }

func (v percentValue) Set(text string) error {
	number, hasSuffix := strings.CutSuffix(text, "%")
	percentage, err := strconv.ParseFloat(number, 64)
	if isInRange := percentage >= 0 && percentage <= 100; err != nil || !isInRange || !hasSuffix && percentage != 0 {
		return fmt.Errorf("%q is no percentage from 0%% to 100%%, such as 50%%", text)
	}
	*v.fraction = new(percentage / 100)
	return nil
}

func (v percentValue) String() string {
	if *v.fraction == nil {
		return ""
	}
	return formatPercent(**v.fraction)
}

func (percentValue) Type() string { return "percent" }

func formatPercent(fraction float64) string { return fmt.Sprintf("%.3g%%", 100*fraction) }
