package scenario

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"drainless/internal/platform/yamlfile"
	"drainless/internal/rpc/vdisk"
)

const maxDuration = 7 * 24 * time.Hour

// readScalar converts a present field with parse, which reports whether the
// text is acceptable. expectation describes the acceptable values.
func readScalar[Value any](value field, defaultValue Value, expectation string, parse func(text string) (Value, bool)) Value {
	if !value.isPresent() {
		return defaultValue
	}
	if value.node.Kind == yaml.ScalarNode && !yamlfile.IsNull(value.node) {
		if result, isValid := parse(strings.TrimSpace(value.node.Value)); isValid {
			return result
		}
	}
	value.recordError("expected %s, found %s", expectation, describeNode(value.node))
	return defaultValue
}

func (value field) readInteger(defaultValue, minimum, maximum int) int {
	return readScalar(value, defaultValue, fmt.Sprintf("an integer from %d to %d", minimum, maximum), func(text string) (int, bool) {
		number, err := strconv.Atoi(text)
		return number, err == nil && number >= minimum && number <= maximum
	})
}

func (value field) readSeed(defaultValue uint64) uint64 {
	return readScalar(value, defaultValue, "a non-negative 64-bit integer", func(text string) (uint64, bool) {
		number, err := strconv.ParseUint(text, 10, 64)
		return number, err == nil
	})
}

func (value field) readNumber(defaultValue, maximum float64) float64 {
	expectation := "a number from 0 to " + strconv.FormatFloat(maximum, 'f', -1, 64)
	return readScalar(value, defaultValue, expectation, func(text string) (float64, bool) {
		number, err := strconv.ParseFloat(text, 64)
		return number, err == nil && number >= 0 && number <= maximum
	})
}

func (value field) readPositiveNumber(defaultValue float64) float64 {
	return readScalar(value, defaultValue, "a finite number above 0", func(text string) (float64, bool) {
		number, err := strconv.ParseFloat(text, 64)
		return number, err == nil && number > 0 && !math.IsInf(number, 0)
	})
}

func (value field) readBoolean() bool {
	return readChoice(value, "false", "true", "false") == "true"
}

func readChoice[Choice ~string](value field, defaultValue Choice, choices ...Choice) Choice {
	names := make([]string, len(choices))
	for index, choice := range choices {
		names[index] = string(choice)
	}
	return readScalar(value, defaultValue, "one of "+strings.Join(names, ", "), func(text string) (Choice, bool) {
		choice := Choice(strings.ToLower(text))
		return choice, slices.Contains(choices, choice)
	})
}

func (value field) readDuration(defaultValue time.Duration) time.Duration {
	expectation := fmt.Sprintf("a duration with a unit, such as 500ms or 3s, from 0 to %.0fh", maxDuration.Hours())
	return readScalar(value, defaultValue, expectation, func(text string) (time.Duration, bool) {
		duration, err := time.ParseDuration(strings.ToLower(text))
		return duration, err == nil && duration >= 0 && duration <= maxDuration
	})
}

// readPositiveDuration returns zero only for an absent field.
func (value field) readPositiveDuration() time.Duration {
	duration := value.readDuration(0)
	if value.isPresent() && duration == 0 {
		value.recordError("expected a duration above 0, found %s", describeNode(value.node))
	}
	return duration
}

// sizePattern excludes the decimal units and the digit separators that
// humanize.ParseBytes accepts, since "64MB" and "1,5GiB" are ambiguous.
var sizePattern = regexp.MustCompile(`(?i)^[0-9]+(\.[0-9]+)? ?([KMGT]iB|B)?$`)

func parseSize(text string) (uint64, bool) {
	sizeBytes, err := humanize.ParseBytes(text)
	return sizeBytes, err == nil && sizePattern.MatchString(text)
}

func (value field) readByteRate(maximum uint64) uint64 {
	expectation := fmt.Sprintf("a size per second, in B, KiB, MiB or GiB, of at most %s", humanize.IBytes(maximum))
	return readScalar(value, 0, expectation, func(text string) (uint64, bool) {
		sizeBytes, isValid := parseSize(text)
		return sizeBytes, isValid && sizeBytes <= maximum
	})
}

// readAlignedSize reads a positive multiple of 4 KiB.
func (value field) readAlignedSize(defaultValue, maximum uint64) uint64 {
	expectation := fmt.Sprintf("a multiple of 4KiB, in KiB, MiB, GiB or TiB, from 4KiB to %s", humanize.IBytes(maximum))
	return readScalar(value, defaultValue, expectation, func(text string) (uint64, bool) {
		sizeBytes, isValid := parseSize(text)
		return sizeBytes, isValid && sizeBytes > 0 && sizeBytes <= maximum && sizeBytes%vdisk.BlockBytes == 0
	})
}
