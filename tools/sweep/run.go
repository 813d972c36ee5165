package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"drainless/internal/testing/bench"
)

// runPass runs cells in one mode, and writes a line to output for each. A cell
// without a report is recorded as failed, and the pass continues.
func (s settings) runPass(ctx context.Context, mode string, seed int, cells []cell, output io.Writer) error {
	for _, batch := range groupCells(cells) {
		results := make([]result, len(batch))
		var group errgroup.Group
		for index, c := range batch {
			group.Go(func() (err error) {
				results[index], err = s.runCell(ctx, c, mode, seed)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, r := range results {
			if _, err := fmt.Fprintln(output, r.formatLine()); err != nil {
				return err
			}
		}
	}
	return nil
}

// runCell leaves the scenario, the report and the benchmark's output in s.directory.
func (s settings) runCell(ctx context.Context, c cell, mode string, seed int) (result, error) {
	prefix := filepath.Join(s.directory, fmt.Sprintf("%s-%s-seed%d", c, mode, seed))
	if err := os.WriteFile(prefix+".yaml", []byte(c.buildScenario(s.handoffCount)), 0o644); err != nil {
		return result{}, err
	}
	logFile, err := os.Create(prefix + ".log")
	if err != nil {
		return result{}, err
	}
	defer logFile.Close()
	// An earlier report must not be taken for this run's.
	if err := os.RemoveAll(prefix + ".json"); err != nil {
		return result{}, err
	}
	arguments := []string{"bench", prefix + ".yaml", "--report", prefix + ".json", "--seed", strconv.Itoa(seed), "--store-directory", s.storeDirectory}
	if mode == modeControl {
		arguments = append(arguments, "--control", "--duration", c.getControlDuration().String())
	} else {
		arguments = append(arguments, "--handoff", mode)
	}
	command := exec.CommandContext(ctx, s.binary, arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	// On SIGINT the benchmark stops its cluster.
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	startTime := time.Now()
	var exitErr *exec.ExitError
	if err := command.Run(); ctx.Err() != nil || err != nil && !errors.As(err, &exitErr) {
		return result{}, fmt.Errorf("run %s: %w", c, errors.Join(ctx.Err(), err))
	}

	var report bench.Report
	text, err := os.ReadFile(prefix + ".json")
	if err == nil {
		err = json.Unmarshal(text, &report)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s, %s: no report, see %s: %v\n", c, mode, logFile.Name(), err)
		return result{cell: c, mode: mode}, nil
	}
	fmt.Fprintf(os.Stderr, "%s, %s: %s, in %.0f s\n", c, mode, report.DescribeVerdict(), time.Since(startTime).Seconds())
	return newResult(c, mode, &report), nil
}
