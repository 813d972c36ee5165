package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/settings"
)

func FuzzParseBlockSizes(f *testing.F) {
	for _, list := range []string{"4KiB=0.7,16KiB=0.3", "1MiB", "4KiB=", "=1", "4KiB=NaN", "99999999999TiB=1", "4194308KiB"} {
		f.Add(list)
	}
	f.Fuzz(func(t *testing.T, list string) {
		entries := strings.Split(list, ",")
		sizes, err := parseBlockSizes(entries)
		if err != nil {
			require.ErrorContains(t, err, "--block-sizes")
			return
		}
		require.Len(t, sizes, len(entries))
		for index, entry := range entries {
			var expected settings.ByteCount
			sizeText, _, _ := strings.Cut(entry, "=")
			require.NoError(t, expected.Set(sizeText))
			require.Equal(t, uint64(expected), uint64(sizes[index].SizeBytes), "the size was truncated")
		}
	})
}
