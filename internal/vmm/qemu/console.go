package qemu

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"drainless/internal/platform/atomicfile"
)

// maxConsoleBytes bounds the log.
const maxConsoleBytes = 128 << 10

// The log's file is this header, text of that length, and any later text from moveOutput.
// Releases up to 1396873 wrote no length.
const (
	consoleHeaderFormat  = "drainless console %d end %d length %d\n"
	consoleFormatVersion = 1
)

// consoleLog is the end of the guest's output on its first serial port. It moves with the VM.
type consoleLog struct {
	path string
	// collectMutex orders the reads of the port.
	collectMutex sync.Mutex

	mutex sync.Mutex
	text  []byte
	// endOffset counts the bytes that the log has had since the VM's cold start.
	endOffset uint64
}

func openConsoleLog(path string) (*consoleLog, error) {
	l := &consoleLog{path: path}
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	} else if err != nil {
		return nil, err
	}
	header, text, _ := bytes.Cut(contents, []byte("\n"))
	formatVersion, textLength := 0, len(text)
	if fieldCount, _ := fmt.Sscanf(string(header)+"\n", consoleHeaderFormat, &formatVersion, &l.endOffset, &textLength); fieldCount < 2 {
		return &consoleLog{path: path}, nil // A damaged log must not prevent an adoption.
	}
	if formatVersion != consoleFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, formatVersion, consoleFormatVersion)
	}
	l.text = text[max(0, len(text)-maxConsoleBytes):]
	l.endOffset += uint64(max(0, len(text)-textLength))
	return l, nil
}

// moveOutput reads fifo by way of the end of the log's file, so that no crash finds the text in neither.
// It leaves the text in fifo if the file cannot grow.
func (l *consoleLog) moveOutput(fifo *os.File) (text []byte, err error) {
	raw, err := fifo.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		if hasUnreadBytes(descriptor) {
			text, err = spliceToEnd(int(descriptor), l.path)
		}
	})
	return text, errors.Join(controlErr, err)
}

func spliceToEnd(fifo int, path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	endOffset, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	// With an explicit offset, the file's own position stays before the new text.
	if _, err := unix.Splice(fifo, nil, int(file.Fd()), &endOffset, fifoCapacityBytes, unix.SPLICE_F_NONBLOCK); err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

// collect appends the result of readOutput.
func (l *consoleLog) collect(readOutput func() ([]byte, error)) error {
	l.collectMutex.Lock()
	defer l.collectMutex.Unlock()
	text, err := readOutput()
	if err != nil || len(text) == 0 {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendText(text)
	return nil
}

// loadTail adds a result of another host's getTail.
func (l *consoleLog) loadTail(text []byte, endOffset uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if startOffset := endOffset - uint64(len(text)); startOffset != l.endOffset {
		l.text, l.endOffset = nil, startOffset
	}
	l.appendText(text)
}

func (l *consoleLog) appendText(text []byte) {
	l.endOffset += uint64(len(text))
	l.text = append(l.text, text...)
	l.text = l.text[max(0, len(l.text)-maxConsoleBytes):]
	// The file is only for the next agent, and a full runtime directory must not keep the VM from leaving.
	if atomicfile.ReplaceWithoutSync(l.path, l.encodeFile(l.text)) != nil {
		_ = l.overwriteFile()
	}
}

func (l *consoleLog) encodeFile(text []byte) []byte {
	return append(fmt.Appendf(nil, consoleHeaderFormat, consoleFormatVersion, l.endOffset, len(text)), text...)
}

// overwriteFile saves the end of the text that fits in the pages that the file already has.
func (l *consoleLog) overwriteFile() error {
	file, err := os.OpenFile(l.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	capacityBytes := max(1, int(info.Size()+pageBytes-1)/pageBytes)*pageBytes - (len(l.encodeFile(l.text)) - len(l.text))
	writtenBytes, err := file.Write(l.encodeFile(l.text[max(0, len(l.text)-capacityBytes):]))
	if err != nil {
		return err
	}
	return file.Truncate(int64(writtenBytes))
}

// getTail returns what the log still has from startOffset on.
func (l *consoleLog) getTail(startOffset uint64) (text []byte, endOffset uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	length := min(l.endOffset-min(startOffset, l.endOffset), uint64(len(l.text)))
	return slices.Clone(l.text[len(l.text)-int(length):]), l.endOffset
}
