package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestJSONHasNoControlCharacter(t *testing.T) {
	const text = "\x1b[2J\x7f\u009b2J\u009dé"
	var output strings.Builder
	command := &cobra.Command{}
	command.SetOut(&output)
	require.NoError(t, PrintJSON(command, text))
	require.NotRegexp(t, `\p{Cc}`, strings.TrimSpace(output.String()))
	var decoded string
	require.NoError(t, json.Unmarshal([]byte(output.String()), &decoded))
	require.Equal(t, text, decoded)
}
