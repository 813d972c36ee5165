package settings

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestByteCountRefusesAmbiguousAndOversizedValues(t *testing.T) {
	var byteCount ByteCount
	require.NoError(t, byteCount.Set("1.5 GiB"))
	require.Equal(t, "1.5GiB", byteCount.String())
	for _, text := range []string{"1,5GiB", "-1", "9EiB", ""} {
		require.Error(t, byteCount.Set(text), text)
	}
}
