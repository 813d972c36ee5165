package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"drainless/internal/vmm/process"
	"drainless/internal/vmm/process/sandbox"
)

// maxProbeOutputBytes is about ten times the longest output of ProbeSupport.
const maxProbeOutputBytes = 1 << 20

// version is the version of a QEMU executable.
type version struct{ major, minor int }

func (v version) isAtLeast(major, minor int) bool {
	return v.major > major || v.major == major && v.minor >= minor
}

func (v version) String() string { return fmt.Sprintf("%d.%d", v.major, v.minor) }

// findBinary returns the absolute path and the version of a QEMU executable.
func (m *monitor) findBinary(ctx context.Context, directory string) (path string, found version, err error) {
	name := m.config.Binary
	if path, err = exec.LookPath(name); err == nil {
		path, err = filepath.Abs(path)
	}
	var output []byte
	if err == nil {
		output, err = m.runToExit(ctx, directory, nil, path, "--version")
	}
	if err == nil {
		_, text, _ := strings.Cut(string(output), "QEMU emulator version ")
		if _, err = fmt.Sscanf(text, "%d.%d", &found.major, &found.minor); err != nil {
			err = fmt.Errorf("--version printed %.*q, expected QEMU's version; --vmm-path shares any file that it lacks", maxOutputBytes, output)
		}
	}
	if err == nil && !found.isAtLeast(7, 2) {
		err = fmt.Errorf("it has version %d.%d, expected at least 7.2", found.major, found.minor)
	}
	if err != nil {
		return "", found, fmt.Errorf("--qemu-binary %s: %w", name, err)
	}
	return path, found, nil
}

// runToExit returns the standard output and error of a confined QEMU. input must fit into a pipe.
func (m *monitor) runToExit(ctx context.Context, directory string, input []byte, binary string, arguments ...string) ([]byte, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	defer writer.Close()
	// At `quit`, QEMU drops the output that does not fit the pipe.
	if err := resizeStream(writer); err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { reader.Close() })()
	getWriter := func() (*os.File, error) { return writer, nil }
	openInput := func() (*os.File, error) {
		inputReader, inputWriter, err := os.Pipe()
		if err != nil {
			return nil, err
		}
		defer inputWriter.Close()
		if _, err := inputWriter.Write(input); err != nil {
			return nil, errors.Join(err, inputReader.Close())
		}
		return inputReader, nil
	}
	openers := []process.Opener{openInput, getWriter, getWriter}
	if err := sandbox.Start(ctx, m.newCommand(directory, binary, arguments...), openers); err != nil {
		return nil, err
	}
	output, err := io.ReadAll(io.LimitReader(reader, maxProbeOutputBytes))
	return output, cmp.Or(ctx.Err(), err, killProcess(directory))
}
