// Command sweep runs `drainless bench` over queue depth, storage latency and block
// size, and reports the pause and the I/O stall of each cell. See docs/development/other-benchmarks.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// settings are the command's flags.
type settings struct {
	binary, directory, storeDirectory string
	handoffCount, firstSeed           int
	modes                             []string
	cells                             []cell
}

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "sweep:", err)
		os.Exit(1)
	}
}

func run() error {
	s, err := parseFlags(os.Args[1:])
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(s.modes) > 0 {
		if err := s.runPasses(ctx); err != nil {
			return err
		}
	}
	return s.reportResults(os.Stdout)
}

func parseFlags(arguments []string) (s settings, err error) {
	flags := flag.NewFlagSet("sweep", flag.ExitOnError)
	flags.StringVar(&s.binary, "binary", "bin/drainless", "the drainless executable")
	flags.StringVar(&s.directory, "directory", "bin/sweep", "directory for sweep.csv, sweep.svg and each run's scenario, report and log")
	flags.StringVar(&s.storeDirectory, "store-directory", "/dev/shm", "directory for the store nodes' files")
	flags.IntVar(&s.handoffCount, "handoffs", 100, "least number of handoffs per run")
	flags.IntVar(&s.firstSeed, "seed", 1, "seed of the first pass; each further pass takes the next")
	passes := flags.String("passes", "control,drainless,drainless,drainless,drain", "mode of each pass; empty reports an existing sweep.csv")
	pattern := flags.String("cells", "", "regular expression that selects cells by name, such as depth128-50ms-4KiB")
	if err := flags.Parse(arguments); err != nil {
		return s, err
	}
	if s.handoffCount < 1 {
		return s, fmt.Errorf("-handoffs is %d, expected at least 1", s.handoffCount)
	}
	s.modes = strings.FieldsFunc(*passes, func(r rune) bool { return r == ',' })
	for _, mode := range s.modes {
		if mode != modeDefault && mode != modeDrain && mode != modeControl {
			return s, fmt.Errorf("-passes has %q, expected %s, %s or %s", mode, modeDefault, modeDrain, modeControl)
		}
	}
	selection, err := regexp.Compile(*pattern)
	if err != nil {
		return s, fmt.Errorf("-cells: %w", err)
	}
	if s.cells = slices.DeleteFunc(listCells(), func(c cell) bool { return !selection.MatchString(c.String()) }); len(s.cells) == 0 {
		return s, fmt.Errorf("-cells %q matches no cell", *pattern)
	}
	return s, nil
}

func (s settings) getResultsPath() string { return filepath.Join(s.directory, "sweep.csv") }

// runPasses replaces the results file.
func (s settings) runPasses(ctx context.Context) error {
	if err := os.MkdirAll(s.directory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(s.getResultsPath())
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(file, resultHeader)
	for index := 0; err == nil && index < len(s.modes); index++ {
		err = s.runPass(ctx, s.modes[index], s.firstSeed+index, s.cells, file)
	}
	return errors.Join(err, file.Close())
}

// reportResults writes the table to output and the plot to s.directory. It fails if a run has.
func (s settings) reportResults(output io.Writer) error {
	file, err := os.Open(s.getResultsPath())
	if err != nil {
		return err
	}
	defer file.Close()
	results, err := parseResults(file)
	if err != nil {
		return fmt.Errorf("read %s: %w", file.Name(), err)
	}
	summaries := summarizeResults(results)
	writeTable(output, summaries)
	if err := writePlots(filepath.Join(s.directory, "sweep.svg"), summaries); err != nil {
		return err
	}
	if slices.ContainsFunc(results, func(r result) bool { return !r.hasPassed }) {
		return fmt.Errorf("a run was invalid, or had a violation or an I/O error; the logs are in %s", s.directory)
	}
	return nil
}
