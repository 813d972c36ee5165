package docs

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"drainless/internal/cli"
	"drainless/internal/testing/commands"
)

var updatesReference = flag.Bool("update", false, "rewrite the generated part of docs/reference.md")

const generatedMarker = "<!-- `make generate` writes the rest of this page. -->\n"

// sharedFlagPrefixes start the descriptions of the flags that the page explains once.
var sharedFlagPrefixes = []string{"HOST:PORT,... of the controllers (default: $", "operator credentials for", "fail if the command has not finished", "help for"}

func formatFlagRows(command *cobra.Command) (rows string) {
	command.NonInheritedFlags().VisitAll(func(option *pflag.Flag) {
		isShared := slices.ContainsFunc(sharedFlagPrefixes, func(prefix string) bool { return strings.HasPrefix(option.Usage, prefix) })
		if option.Hidden || isShared || option.Name == cli.ClusterDirectoryFlag {
			return
		}
		usage := strings.ReplaceAll(option.Usage, "|", `\|`)
		if !slices.Contains([]string{"", "0", "0s", "0B", "false", "[]"}, option.DefValue) {
			usage += " (default: `" + option.DefValue + "`)"
		}
		rows += fmt.Sprintf("| `--%s` | %s |\n", option.Name, usage)
	})
	return rows
}

func TestReferenceMatchesTheCommands(t *testing.T) {
	path := filepath.Join(repositoryRoot, "docs/reference.md")
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	expected, _, _ := strings.Cut(string(contents), generatedMarker)
	expected += generatedMarker

	delegates := cli.NewGroupCommand("drainless", "", commands.New()...)
	namesByFlagRows := map[string]string{}
	var describeCommand func(*cobra.Command)
	describeCommand = func(command *cobra.Command) {
		name := strings.TrimPrefix(command.CommandPath(), "drainless ")
		if command.DisableFlagParsing {
			command, _, err = delegates.Find(strings.Fields(name))
			require.NoError(t, err)
		}
		for _, child := range command.Commands() {
			describeCommand(child)
		}
		if command.HasSubCommands() || command.Hidden {
			return
		}
		expected += fmt.Sprintf("\n### %s%s\n\n%s.\n", name, strings.TrimPrefix(command.Use, command.Name()), command.Short)
		if rows := formatFlagRows(command); strings.Count(rows, "\n") > 1 && namesByFlagRows[rows] != "" {
			expected += fmt.Sprintf("It has the flags of `%s`.\n", namesByFlagRows[rows])
		} else if rows != "" {
			namesByFlagRows[rows] = name
			expected += "\n| Flag | Meaning |\n|---|---|\n" + rows
		}
	}
	describeCommand(cli.NewGroupCommand("drainless", "", cli.NewCommands()...))

	if *updatesReference {
		require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
		return
	}
	require.Equal(t, expected, string(contents), "run `make generate`")
}
