package qemu

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/vmm"
)

func TestHungWrapperIsKilled(t *testing.T) {
	const hang = "exec 9> ../alive; sleep 600 & sleep 600"
	for name, script := range map[string]string{"version": hang, "launch": "[ $1 != --version ] || exec echo QEMU emulator version 10.0.0\n" + hang} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			binary, fifoPath := filepath.Join(directory, "wrapper"), filepath.Join(directory, "alive")
			require.NoError(t, os.WriteFile(binary, []byte("#!/bin/sh\n"+script), 0o700))
			require.NoError(t, unix.Mkfifo(fifoPath, 0o600))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			opened := make(chan *os.File, 1)
			go func() {
				fifo, _ := os.Open(fifoPath) // It waits for the wrapper. A nil file fails below.
				opened <- fifo
				cancel()
			}()
			spec := newSpec()
			spec.GetQemu().Reset()
			_, err := New(Config{Binary: binary}).Launch(ctx, vmm.Config{Spec: spec, Directory: directory, DiskSockets: []string{"0.sock"}})
			require.ErrorIs(t, err, context.Canceled)
			fifo := <-opened
			defer fifo.Close()
			require.NoError(t, fifo.SetReadDeadline(time.Now().Add(time.Minute)))
			_, err = io.ReadAll(fifo)
			require.NoError(t, err, "the FIFO ends with its last writer")
		})
	}
}
