// Command drainless runs the nodes of a cluster and operates it.
package main

import (
	"os"

	"drainless/internal/cli"
	"drainless/internal/platform/startup"
)

func main() { os.Exit(cli.Execute(os.Args[1:], startup.LimitRuntime())) }
