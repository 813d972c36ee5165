package filelock

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const nameFile = "node-name"

// LockDirectory creates a directory if necessary, and holds it until the returned file is closed.
func LockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err = unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another node is using it: %w", err), directory.Close())
	}
	if err := RestrictDirectory(directory); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// ClaimDirectory is LockDirectory for the data directory of node name. It refuses one
// that belongs to another node.
func ClaimDirectory(path, name string) (*os.File, error) {
	directory, err := LockDirectory(path)
	if err != nil {
		return nil, err
	}
	if err := checkOwner(filepath.Join(path, nameFile), name); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// checkOwner keeps a hash beside the name, so that either can restore the other.
func checkOwner(namePath, name string) error {
	contents, err := os.ReadFile(namePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	hashPath, expectedHash := namePath+".sha256", fmt.Sprintf("%x\n", sha256.Sum256([]byte(name)))
	hash, _ := os.ReadFile(hashPath)
	switch owner := strings.Trim(string(contents), "\n\x00"); {
	case owner == name:
	case owner == "" || string(hash) == expectedHash:
		err = os.WriteFile(namePath, []byte(name+"\n"), 0o600)
	default:
		return fmt.Errorf("it belongs to node %q according to %s, but the certificate names %q", owner, namePath, name)
	}
	if string(hash) != expectedHash {
		_ = os.WriteFile(hashPath, []byte(expectedHash), 0o600) // A full disk must not keep the node from starting.
	}
	return err
}
