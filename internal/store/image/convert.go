package image

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
)

// qemu-img gets descriptors, because it takes a file name with a colon for a URL.
const inputPath, outputPath = "/dev/fd/3", "/dev/fd/4"

// The exit statuses of `qemu-img check` that need not mean damage.
const (
	exitLeakedClusters   = 3
	exitCheckUnsupported = 63
)

var errLeakedClusters = errors.New("it has clusters that no table refers to, which a damaged table or a crash of its writer can leave; " +
	"to import it without them, convert it with 'qemu-img convert -O raw'")

// convertFile writes the raw contents of input, which begins with header, to output. It checks
// input first, because a conversion reads the missing part of a truncated file as zeros.
func convertFile(ctx context.Context, inputFormat format, input *Source, header []byte, output *os.File) error {
	imageOptions := "driver=" + inputFormat.name + inputFormat.openOptions + ",file.filename=" + inputPath
	runSubcommand := func(stdout io.Writer, name string, flags []string, outputs ...string) error {
		arguments := append(append([]string{name, "--image-opts"}, flags...), imageOptions)
		command := exec.CommandContext(ctx, "qemu-img", append(arguments, outputs...)...)
		var stderr bytes.Buffer
		command.ExtraFiles, command.Stdout, command.Stderr = []*os.File{input.File, output}, stdout, &stderr
		err := command.Run()
		if exit, hasRun := errors.AsType[*exec.ExitError](err); hasRun {
			exit.Stderr = stderr.Bytes()
			return fmt.Errorf("qemu-img %s: %w: %.400q", name, err, bytes.TrimSpace(stderr.Bytes()))
		} else if errors.Is(err, exec.ErrNotFound) {
			return fmt.Errorf("%w; install it (package qemu-utils on Debian)", err)
		}
		return err
	}
	if err := runSubcommand(nil, "check", nil); err != nil {
		exit, hasRun := errors.AsType[*exec.ExitError](err)
		if hasRun && exit.ExitCode() == exitLeakedClusters && inputFormat.checkLeaks != nil {
			if err := inputFormat.checkLeaks(input, header, exit.Stderr); err != nil {
				return fmt.Errorf("it %w: %w", ErrUnsuitable, err)
			}
		}
		if !hasRun || exit.ExitCode() != exitLeakedClusters && exit.ExitCode() != exitCheckUnsupported {
			return err
		}
	}
	// qemu-img has opened the file by now, so the header's sizes are within the format's limits.
	if inputFormat.checkTables != nil {
		if err := inputFormat.checkTables(input, header); err != nil {
			return err
		}
	}
	reader, writer := io.Pipe()
	mapResult := make(chan error, 1)
	go func() {
		err := runSubcommand(writer, "map", []string{"--output=json"})
		writer.CloseWithError(err)
		mapResult <- err
	}()
	boundsErr := checkExtentBounds(reader, input)
	reader.Close()
	if err := cmp.Or(boundsErr, <-mapResult); err != nil {
		return err
	}
	return runSubcommand(nil, "convert", []string{"-O", "raw"}, outputPath)
}

// checkExtentBounds decodes extentMap, which can have millions of extents, as a stream.
func checkExtentBounds(extentMap io.Reader, input *Source) error {
	decoder := json.NewDecoder(extentMap)
	if _, err := decoder.Token(); err != nil {
		return fmt.Errorf("read the image's map: %w", err)
	}
	for decoder.More() {
		var extent struct {
			Offset *uint64
			Length uint64
			Data   bool
		}
		if err := decoder.Decode(&extent); err != nil {
			return fmt.Errorf("read the image's map: %w", err)
		}
		// The unwritten subclusters of a qcow2 cluster have an offset too, which may be beyond the end of the file.
		if extent.Offset != nil && extent.Data {
			if err := input.checkRange("data", *extent.Offset, extent.Length); err != nil {
				return err
			}
		}
	}
	_, err := io.Copy(io.Discard, extentMap)
	return err
}
