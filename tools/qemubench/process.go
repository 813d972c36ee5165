package main

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// Linux is idle, and uses only the first kernelBytes of memory.
	kernelCommandLine = "console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable nokaslr mem=128M"
	kernelBytes       = 128 << 20
	readyText         = "guest ready"
	blockBytes        = 1 << 20
)

// getCPUTime returns zero for a process that has exited.
func getCPUTime(pid int) time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &cpuTime) // The id is that of clock_getcpuclockid(3).
	return time.Duration(cpuTime.Nano())
}

func openMemory(running system) (*os.File, error) {
	pid, err := running.getPID()
	if err != nil {
		return nil, err
	}
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is valid.
	for _, path := range paths {
		if target, _ := os.Readlink(path); strings.Contains(target, "memory-backend-memfd") {
			return os.OpenFile(path, os.O_RDWR, 0)
		}
	}
	return nil, fmt.Errorf("process %d has no descriptor of a guest's memory", pid)
}

// visitBlocks calls visit concurrently with the random data of each block from kernelBytes to endOffset.
func visitBlocks(running system, endOffset int, visit func(memory *os.File, offset int64, data []byte) error) error {
	memory, err := openMemory(running)
	if err != nil {
		return err
	}
	defer memory.Close()
	generator, _ := aes.NewCipher(make([]byte, aes.BlockSize)) // The key's size is valid.
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for offset := kernelBytes; offset < endOffset; offset += blockBytes {
		if end := offset + blockBytes; end == endOffset || end == 2<<30 {
			continue // The ACPI tables are at the end of low memory.
		}
		group.Go(func() error {
			counter, data := make([]byte, aes.BlockSize), make([]byte, blockBytes)
			binary.BigEndian.PutUint64(counter, uint64(offset))
			cipher.NewCTR(generator, counter).XORKeyStream(data, data)
			return visit(memory, int64(offset), data)
		})
	}
	return group.Wait()
}

// fillMemory writes from outside the guest, which would need minutes under TCG.
func fillMemory(running system, endOffset int) error {
	return visitBlocks(running, endOffset, func(memory *os.File, offset int64, data []byte) error {
		_, err := memory.WriteAt(data, offset)
		return err
	})
}

func verifyMemory(running system, endOffset int) error {
	return visitBlocks(running, endOffset, func(memory *os.File, offset int64, expected []byte) error {
		actual := make([]byte, len(expected))
		if _, err := memory.ReadAt(actual, offset); err != nil || bytes.Equal(expected, actual) {
			return err
		}
		return fmt.Errorf("the guest's memory has changed in the %d bytes at offset %#x", len(expected), offset)
	})
}
