package image

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
)

// qemu-img gets descriptors, because it takes a file name with a colon for a URL.
const inputPath, outputPath = "/dev/fd/3", "/dev/fd/4"

// The exit statuses of `qemu-img check` that do not mean damage.
const (
	exitLeakedClusters   = 3
	exitCheckUnsupported = 63
)

// convertFile writes the raw contents of input to output. It checks input first,
// because a conversion reads the missing part of a truncated file as zeros.
func convertFile(ctx context.Context, formatName string, input *os.File, inputBytes int64, output *os.File) error {
	runSubcommand := func(name string, arguments ...string) ([]byte, error) {
		command := exec.CommandContext(ctx, "qemu-img", append([]string{name, "-f", formatName}, arguments...)...)
		command.ExtraFiles = []*os.File{input, output}
		text, err := command.Output()
		if exit, hasRun := errors.AsType[*exec.ExitError](err); hasRun {
			err = fmt.Errorf("qemu-img %s: %w: %.400q", name, err, bytes.TrimSpace(exit.Stderr))
		} else if errors.Is(err, exec.ErrNotFound) {
			err = fmt.Errorf("%w; install it (package qemu-utils on Debian)", err)
		}
		return text, err
	}
	if _, err := runSubcommand("check", inputPath); err != nil {
		exit, hasRun := errors.AsType[*exec.ExitError](err)
		if !hasRun || exit.ExitCode() != exitLeakedClusters && exit.ExitCode() != exitCheckUnsupported {
			return err
		}
	}
	// The check of qcow2, whose map can have millions of extents, includes their bounds.
	if formatName != "qcow2" {
		extentMap, err := runSubcommand("map", "--output=json", inputPath)
		if err == nil {
			err = checkExtentBounds(extentMap, inputBytes)
		}
		if err != nil {
			return err
		}
	}
	_, err := runSubcommand("convert", "-O", "raw", inputPath, outputPath)
	return err
}

func checkExtentBounds(extentMap []byte, fileBytes int64) error {
	var extents []struct{ Offset, Length int64 }
	if err := json.Unmarshal(extentMap, &extents); err != nil {
		return fmt.Errorf("decode the output of qemu-img map: %w", err)
	}
	for _, extent := range extents {
		if end := extent.Offset + extent.Length; extent.Offset > 0 && end > fileBytes {
			return fmt.Errorf("it is truncated: it has %d bytes, and its data ends at offset %d or later", fileBytes, end)
		}
	}
	return nil
}
