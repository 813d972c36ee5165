package layout

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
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

var shouldUpdate = flag.Bool("update", false, "rewrite docs/reference.md from the commands' help")

const referenceHeader = "# Command reference\n\n" +
	"This page is generated from the commands' `--help`, by `make generate`.\n" +
	"[Using the command](cli.md) describes its output, its exit codes and how it finds a cluster.\n\n" +
	"Every command takes `--output text` or `--output json`. Those that call a cluster also take:\n"

// markdownEscaper keeps help text from being read as a table's border, emphasis or an HTML tag.
var markdownEscaper = strings.NewReplacer("|", `\|`, "*", `\*`, "<", `\<`)

// listLeafCommands returns the visible commands without subcommands, keyed by their path.
func listLeafCommands(roots []*cobra.Command, leaves map[string]*cobra.Command) {
	for _, command := range roots {
		if !command.Hidden && !command.HasSubCommands() {
			leaves[command.CommandPath()] = command
		}
		listLeafCommands(command.Commands(), leaves)
	}
}

func formatFlagRow(f *pflag.Flag) string {
	valueName, usage := pflag.UnquoteUsage(f)
	defaultValue := f.DefValue
	if f.Name == "cpus" {
		defaultValue = "all" // The flag's own default depends on the machine.
	}
	if !slices.Contains([]string{"", "0", "0s", "0B", "false", "[]"}, defaultValue) {
		usage += " (default: " + defaultValue + ")"
	}
	return fmt.Sprintf("| `%s` | %s |\n", strings.TrimSpace("--"+f.Name+" "+valueName), markdownEscaper.Replace(usage))
}

func listFlagRows(command *cobra.Command) (rows []string) {
	command.Flags().VisitAll(func(f *pflag.Flag) {
		if !f.Hidden {
			rows = append(rows, formatFlagRow(f))
		}
	})
	return rows
}

func formatFlagTable(rows []string) string {
	if len(rows) == 0 {
		return ""
	}
	return "\n| Flag | Meaning |\n|---|---|\n" + strings.Join(rows, "")
}

func formatReference() string {
	leaves := map[string]*cobra.Command{}
	listLeafCommands(cli.NewCommands(), leaves)
	// These replace the placeholders through which drainless executes its other programs.
	listLeafCommands(commands.New(), leaves)

	commonRows := listFlagRows(leaves["vm show"])
	controllersRow := formatFlagRow(leaves["vm show"].Flag("controllers"))
	var page strings.Builder
	page.WriteString(referenceHeader + formatFlagTable(commonRows))
	for _, path := range slices.Sorted(maps.Keys(leaves)) {
		command := leaves[path]
		rows := listFlagRows(command)
		if slices.Contains(rows, controllersRow) {
			rows = slices.DeleteFunc(rows, func(row string) bool { return slices.Contains(commonRows, row) })
		}
		usage := path + strings.TrimPrefix(command.Use, command.Name())
		description := markdownEscaper.Replace(cmp.Or(command.Long, command.Short+"."))
		fmt.Fprintf(&page, "\n## %s\n\n`drainless %s`\n\n%s\n%s", path, usage, description, formatFlagTable(rows))
	}
	return page.String()
}

func TestReferenceMatchesTheCommands(t *testing.T) {
	path, expected := filepath.Join(repositoryRoot, "docs/reference.md"), formatReference()
	if *shouldUpdate {
		require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))
	}
	require.Equal(t, expected, readFile(t, path), "run `go test ./test/layout -update` and commit docs/reference.md")
}
