// Command drainless operates a cluster, and executes the programs of its nodes and of the test tools.
package main

import (
	"os"

	"drainless/internal/cli"
)

func main() { os.Exit(cli.Execute(cli.NewCommands()...)) }
