// Command drainless-host is the host agent. "drainless host run" executes it.
package main

import (
	"os"

	"drainless/internal/agent"
	"drainless/internal/cli"
	"drainless/internal/cli/daemon/hostrole"
)

func main() { os.Exit(cli.Execute(hostrole.New(&agent.Config{}).NewCommand())) }
