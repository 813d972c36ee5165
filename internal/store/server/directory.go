package server

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"drainless/internal/store/engine"
)

const (
	nameFileName     = "node-name"
	logDirectoryName = "log"
	// corruptLogPrefix, with a timestamp, names a log that could not be recovered.
	corruptLogPrefix = "corrupt-log-"
)

// lockDataDirectory creates the directory if necessary, and holds it for the
// named node until the returned file is closed.
func lockDataDirectory(path, nodeName string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		err = errors.New("another store node is using it")
	} else if err == nil {
		err = claimDataDirectory(path, nodeName)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// claimDataDirectory refuses the directory of another node, whose replicas the
// controller would tell this node to drop.
func claimDataDirectory(path, nodeName string) error {
	namePath := filepath.Join(path, nameFileName)
	contents, err := os.ReadFile(namePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch owner := strings.Trim(string(contents), "\n\x00"); owner {
	case nodeName:
		return nil
	case "": // The directory is new, or a power loss interrupted the first start.
		return os.WriteFile(namePath, []byte(nodeName+"\n"), 0o600)
	default:
		return fmt.Errorf("it belongs to node %q according to %s, but the certificate names %q", owner, namePath, nodeName)
	}
}

// openEngine recovers the log. A log that may have lost acknowledged writes is
// kept under another name, and the node starts empty, as a new incarnation that
// rebuilds from its peers.
func (d *daemon) openEngine() error {
	logPath := filepath.Join(d.config.DataDirectory, logDirectoryName)
	err := d.openLog(logPath)
	if !errors.Is(err, engine.ErrCorruptLog) {
		return err
	}
	corruptPath := filepath.Join(d.config.DataDirectory, corruptLogPrefix+time.Now().UTC().Format("20060102T150405.000Z"))
	d.logger.Error("starting empty because the log is corrupt; delete its copy once the node has rebuilt", "error", err, "copy", corruptPath)
	if err := os.Rename(logPath, corruptPath); err != nil {
		return err
	}
	return d.openLog(logPath)
}

func (d *daemon) openLog(path string) (err error) {
	if d.directory, err = engine.OpenDirectory(path); err != nil {
		return err
	}
	var fileSystem engine.FileSystem = d.directory
	if wrap := d.config.Hooks.WrapFileSystem; wrap != nil {
		fileSystem = wrap(fileSystem)
	}
	d.engine, err = engine.Open(fileSystem, engine.Options{FileBytes: int64(d.config.LogFileSize), Random: generateRandom})
	return err
}

func generateRandom() uint64 {
	var bytes [8]byte
	rand.Read(bytes[:])
	return binary.LittleEndian.Uint64(bytes[:])
}
