package qemu

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"drainless/internal/vmm/process/launcher"
)

// version is the version of a QEMU executable.
type version struct{ major, minor int }

func (v version) isAtLeast(major, minor int) bool {
	return v.major > major || v.major == major && v.minor >= minor
}

func (v version) String() string { return fmt.Sprintf("%d.%d", v.major, v.minor) }

// findBinary returns the absolute path and the version of a QEMU executable.
func findBinary(ctx context.Context, directory, name string) (path string, found version, err error) {
	if path, err = exec.LookPath(name); err == nil {
		path, err = filepath.Abs(path)
	}
	var output []byte
	if err == nil {
		output, err = readVersionOutput(ctx, directory, path)
	}
	if err == nil {
		_, err = fmt.Sscanf(string(output), "QEMU emulator version %d.%d", &found.major, &found.minor)
	}
	if err == nil && !found.isAtLeast(7, 2) {
		err = fmt.Errorf("it has version %d.%d, expected at least 7.2", found.major, found.minor)
	}
	if err != nil {
		return "", found, fmt.Errorf("--qemu-binary %s: %w", name, err)
	}
	return path, found, nil
}

func readVersionOutput(ctx context.Context, directory, binary string) ([]byte, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	defer context.AfterFunc(ctx, func() { reader.Close() })()
	if err := errors.Join(launcher.Start(ctx, newCommand(directory, binary, "--version"), []*os.File{os.Stdin, writer, os.Stderr}), writer.Close()); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(reader, maxOutputBytes))
}
