package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/store/image"
)

func TestImportRequestsSpaceForItsZeroRanges(t *testing.T) {
	path := filepath.Join(t.TempDir(), "image")
	require.NoError(t, os.WriteFile(path, []byte("contents"), 0o600))
	source, err := image.OpenRawSource(t.Context(), path)
	require.NoError(t, err)
	defer source.File.Close()
	var requestedMiB []uint64
	err = requestImportSpace(t.Context(), source, 1<<40, func(dataBytes *uint64) error {
		requestedMiB = append(requestedMiB, *dataBytes>>20)
		return status.Error(codes.ResourceExhausted, "no space")
	})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	require.Equal(t, []uint64{30, 30}, requestedMiB, "the estimate and the exact count")
}
