// Command drainless-testing has the benchmark, the history checker, the local cluster, and
// the daemons with fault injection. The drainless command executes it.
package main

import (
	"os"

	"drainless/internal/cli"
	"drainless/internal/testing/commands"
)

func main() {
	cli.UnlockMainThread()
	os.Exit(cli.Execute(commands.New()...))
}
