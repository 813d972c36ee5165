package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  checkArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			version := "unknown"
			if info, ok := debug.ReadBuildInfo(); ok {
				version = info.Main.Version
			}
			platform := runtime.GOOS + "/" + runtime.GOARCH
			return printResult(command, map[string]string{"version": version, "go_version": runtime.Version(), "platform": platform},
				"drainless %s, %s, %s", version, runtime.Version(), platform)
		},
	}
}
