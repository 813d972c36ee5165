package daemon

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
)

func TestDaemonWaitsForACertificateThatIsNotValidYet(t *testing.T) {
	const backdating = 7 * 24 * time.Hour
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, waitForValidity(t.Context(), directory, logger), "another fault is for the caller to report")
	pkitest.NewAuthority(t).IssueWithClockOffset(directory, pki.RoleStore, "store", backdating+2*time.Second)
	require.NoError(t, waitForValidity(t.Context(), directory, logger))
	_, err := pki.Load(directory)
	require.NoError(t, err)
}
