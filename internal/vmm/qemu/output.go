package qemu

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"drainless/internal/vmm"
)

const (
	// outputFileName is a non-blocking FIFO, so QEMU's messages can neither fill
	// the runtime directory nor block it.
	outputFileName    = "qemu.output"
	fifoCapacityBytes = 64 << 10
	// maxOutputBytes keeps the messages within a reason that the controller stores whole.
	maxOutputBytes = 320
)

var (
	programPrefixPattern = regexp.MustCompile(`^\S*qemu\S*: `)
	warningPattern       = regexp.MustCompile(`(^|: )(warning|info): `)
	// incompatibilityPattern matches the errors that another launch or load would repeat.
	incompatibilityPattern = regexp.MustCompile(`(?i)unsupported machine type|unable to find CPU model|Machine type received|` +
		`Features 0x\w+ unsupported|(Size|Length) mismatch|Unknown (savevm section|section or instance|ramblock)|exceeds allocated max`)
	// invalidRingPattern matches the refusal of a ring that the back end has never seen, and so could not correct.
	invalidRingPattern = regexp.MustCompile(`VQ \d+ (size|address) `)
)

// outputLog is QEMU's standard error.
type outputLog struct {
	fifo *os.File

	mutex sync.Mutex
	// text is what was read from fifo. Several goroutines can observe one failure, and each reports it.
	text []byte
}

func createFIFO(path string) error {
	if err := unix.Mkfifo(path, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return nil
}

// openFIFO creates path if needed, and opens it for reading and writing, so that a
// write never raises SIGPIPE. os.OpenFile would clear O_NONBLOCK for a child.
func openFIFO(path string) (*os.File, error) {
	if err := createFIFO(path); err != nil {
		return nil, err
	}
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

func openOutputLog(directory string) (*outputLog, error) {
	fifo, err := openFIFO(filepath.Join(directory, outputFileName))
	return &outputLog{fifo: fifo}, err
}

// readMessages returns QEMU's messages without its warnings. If they are too long, it
// keeps both ends: a failed load names its cause first, and an abort last.
func (l *outputLog) readMessages() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	buffer := make([]byte, fifoCapacityBytes)
	count, _ := readAvailable(l.fifo, buffer) // The caller's error matters more.
	l.text = append(l.text[max(0, len(l.text)+count-fifoCapacityBytes):], buffer[:count]...)
	var lines []string
	for line := range strings.Lines(string(l.text)) {
		if line = programPrefixPattern.ReplaceAllString(strings.TrimSpace(line), ""); line != "" && !warningPattern.MatchString(line) {
			lines = append(lines, line)
		}
	}
	text := strings.Join(lines, "; ")
	if len(text) > maxOutputBytes {
		return text[:maxOutputBytes/2] + " ... " + text[len(text)-maxOutputBytes/2:]
	}
	return text
}

// getError returns QEMU's messages as an error, or nil if there are none.
func (l *outputLog) getError() error {
	switch text := l.readMessages(); {
	case text == "":
		return nil
	case invalidRingPattern.MatchString(text):
		return fmt.Errorf("%w: QEMU printed %q", vmm.ErrUnloadable, text)
	case incompatibilityPattern.MatchString(text):
		return fmt.Errorf("%w: QEMU printed %q", vmm.ErrIncompatible, text)
	default:
		return fmt.Errorf("QEMU printed %q", text)
	}
}

// addOutput appends QEMU's error messages to cause.
func addOutput(cause error, output *outputLog) error {
	if printed := output.getError(); printed != nil {
		return fmt.Errorf("%w; %w", cause, printed)
	}
	return cause
}
