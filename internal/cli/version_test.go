package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/history"
)

func TestHistoryFormatVersionIsThatOfTheTestTools(t *testing.T) {
	require.Equal(t, history.FormatVersion, formatVersions["history"])
}
