// Command drainless-store is the store node. "drainless store run" executes it.
package main

import (
	"os"

	"drainless/internal/cli"
	"drainless/internal/cli/daemon/storerole"
	"drainless/internal/store/server"
)

func main() { os.Exit(cli.Execute(storerole.New(&server.Config{}).NewCommand())) }
