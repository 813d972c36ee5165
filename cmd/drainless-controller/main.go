// Command drainless-controller is the controller. "drainless controller run" executes it.
package main

import (
	"os"

	"drainless/internal/cli"
	"drainless/internal/cli/daemon/controllerrole"
	"drainless/internal/controller"
)

func main() { os.Exit(cli.Execute(controllerrole.New(&controller.Config{}).NewCommand())) }
