package qemu

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/vmm"
)

// launchScript launches a shell script that reports version in place of QEMU.
func launchScript(t *testing.T, version, body string) (directory string, err error) {
	directory, err = os.MkdirTemp("", "qemu") //nolint:usetesting // A socket path has at most 107 bytes.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	binary := filepath.Join(directory, "script")
	script := "#!/bin/sh\nif [ $1 = --version ]; then echo QEMU emulator version " + version + "; exit; fi\n" + body
	require.NoError(t, os.WriteFile(binary, []byte(script), 0o700))
	spec := newSpec()
	spec.GetQemu().Reset()
	_, err = New(Config{Binary: binary}).Launch(t.Context(), vmm.Config{Spec: spec, Directory: directory, DiskSockets: []string{"0.sock"}})
	return directory, err
}

func TestFailedLaunchReportsQEMUsOutput(t *testing.T) {
	directory, err := launchScript(t, "10.0.0", "echo no accelerator found >&2; exit 1")
	require.ErrorContains(t, err, `QEMU printed "no accelerator found"`)
	_, err = New(Config{}).Adopt(t.Context(), vmm.Config{Directory: directory})
	require.ErrorIs(t, err, vmm.ErrNotRunning)
	require.NoError(t, New(Config{}).Destroy(directory))
}

func TestEndlessOutputIsBoundedAndDoesNotBlock(t *testing.T) {
	_, err := launchScript(t, "10.0.0", "yes >&2")
	require.ErrorContains(t, err, "QEMU printed")
	require.Less(t, len(err.Error()), 4*maxOutputBytes)
}

func TestOldQEMUIsRefused(t *testing.T) {
	_, err := launchScript(t, "6.2.0", "")
	require.ErrorContains(t, err, "version 6.2, expected at least 7.2")
}

func TestDestroyOfAnUnusedDirectorySucceeds(t *testing.T) {
	require.NoError(t, New(Config{}).Destroy(t.TempDir()))
}

// QEMU's monitor does not block, and `quit` drops what the pipe has not taken.
func TestProbeGetsTheWholeOutputOfOneNonBlockingWrite(t *testing.T) {
	const outputBytes = 200 << 10 // A default pipe holds 64 KiB.
	directory := t.TempDir()
	binary := filepath.Join(directory, "script")
	script := fmt.Sprintf("#!/usr/bin/perl\nuse Fcntl; fcntl(STDOUT, F_SETFL, O_NONBLOCK) or die; syswrite(STDOUT, 'x' x %d);\n", outputBytes)
	require.NoError(t, os.WriteFile(binary, []byte(script), 0o700))
	output, err := (&monitor{}).runToExit(t.Context(), directory, nil, binary)
	require.NoError(t, err)
	require.Equal(t, outputBytes, len(output), "%.200s", output)
}
