package settings

import (
	"errors"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
)

// ByteCount is a flag value for a number of bytes with an optional unit.
type ByteCount uint64

// Type implements pflag.Value.
func (ByteCount) Type() string { return "size" }

// String returns a form that Set accepts, such as "64MiB".
func (c ByteCount) String() string {
	if c == 0 {
		return "0" // pflag omits this default from its help.
	}
	return FormatBytes(uint64(c))
}

// Set implements pflag.Value.
func (c *ByteCount) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	// ParseBytes ignores commas, and would read "1,5GiB" as 15 GiB.
	if err != nil || strings.Contains(text, ",") || byteCount > math.MaxInt64 {
		return errors.New("expected a size such as 512KiB, 64MiB or 1GiB")
	}
	*c = ByteCount(byteCount)
	return nil
}

// FormatBytes returns a rounded size with its unit, such as "0B" or "64MiB".
func FormatBytes(byteCount uint64) string {
	return strings.NewReplacer(".0 ", "", " ", "").Replace(humanize.IBytes(byteCount))
}
