// Package commands is the command line of the test tools.
package commands

import "github.com/spf13/cobra"

// New returns the commands that drainless delegates to drainless-testing.
func New() []*cobra.Command {
	return []*cobra.Command{
		newBenchCommand(), newCheckCommand(), newClusterCommand(), newDemoCommand(),
		newControllerCommand(), newHostCommand(), newStoreCommand(),
	}
}
