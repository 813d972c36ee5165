// Command drainless-guest is the stand-in VM. A host agent starts it and passes
// its configuration on standard input; its arguments only label the process.
package main

import (
	"fmt"
	"os"

	"drainless/internal/testing/guest"
)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "drainless-guest is started by a host agent; see \"drainless vm create --help\"")
		os.Exit(2)
	}
	if err := guest.Run(); err != nil {
		fmt.Fprintln(os.Stderr, "drainless-guest:", err)
		os.Exit(1)
	}
}
