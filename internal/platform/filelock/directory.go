package filelock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const nameFile = "node-name"

// ClaimDirectory creates a data directory if necessary, and holds it for node name until
// the returned file is closed. It refuses one that is in use or belongs to another node.
func ClaimDirectory(path, name string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		err = fmt.Errorf("another node is using it: %w", err)
	} else {
		err = checkOwner(filepath.Join(path, nameFile), name)
	}
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

func checkOwner(namePath, name string) error {
	contents, err := os.ReadFile(namePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch owner := strings.Trim(string(contents), "\n\x00"); owner {
	case name:
		return nil
	case "":
		return os.WriteFile(namePath, []byte(name+"\n"), 0o600)
	default:
		return fmt.Errorf("it belongs to node %q according to %s, but the certificate names %q", owner, namePath, name)
	}
}
