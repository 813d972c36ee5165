// Command probe takes the place of QEMU. It tries each line of the file "accesses" beside
// it, which has an operation and a target, and prints which were allowed. It changes no target.
package main

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func closeResult[C io.Closer](opened C, err error) error {
	if err != nil {
		return err
	}
	return opened.Close()
}

func tryAccess(operation, target string) error {
	switch operation {
	case "read":
		return closeResult(os.Open(target))
	case "write":
		return closeResult(os.OpenFile(target, os.O_WRONLY, 0))
	case "create":
		return closeResult(os.OpenFile(target, os.O_WRONLY|unix.O_TMPFILE, 0o600))
	case "chmod":
		return os.Chmod(target, 0o600)
	case "unix", "tcp":
		return closeResult(net.Dial(operation, target))
	case "signal":
		if pid, err := strconv.Atoi(target); err == nil {
			return unix.Kill(pid, 0)
		}
	}
	panic("invalid access: " + operation + " " + target)
}

func main() {
	if slices.Contains(os.Args, "--version") {
		fmt.Println("QEMU emulator version 10.0.0")
		return
	}
	accesses, err := os.ReadFile(filepath.Join(filepath.Dir(os.Args[0]), "accesses"))
	if err != nil {
		panic(err)
	}
	var allowed, denied []string
	for line := range strings.Lines(string(accesses)) {
		operation, target, _ := strings.Cut(strings.TrimSpace(line), " ")
		if name := operation + " " + filepath.Base(target); tryAccess(operation, target) == nil {
			allowed = append(allowed, name)
		} else {
			denied = append(denied, name)
		}
	}
	fmt.Fprintf(os.Stderr, "%d allowed, %d denied\n", len(allowed), len(denied))
	if len(allowed) > 0 && len(denied) > 0 {
		fmt.Fprintf(os.Stderr, "allowed: %q\ndenied: %q\n", allowed, denied)
	}
}
