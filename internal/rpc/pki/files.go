package pki

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"drainless/internal/platform/atomicfile"
)

// The files of an authority's directory and of a node's directory.
const (
	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	certificateFile          = "node.crt"
	keyFile                  = "node.key"
	grantPublicKeyFile       = "grant.pub"
	grantPrivateKeyFile      = "grant.key"
)

// writeFile replaces a file atomically and durably, with mode 0600.
func writeFile(directory, name string, contents []byte) error {
	return atomicfile.ReplaceDurably(filepath.Join(directory, name), atomicfile.WriteBytes(contents))
}

// installGrantFiles leaves in outputDirectory the grant files that role may have, and no other.
func installGrantFiles(authorityDirectory, outputDirectory string, role Role) error {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	authorityInfo, authorityErr := os.Stat(authorityDirectory)
	outputInfo, outputErr := os.Stat(outputDirectory)
	if err := cmp.Or(authorityErr, outputErr); err != nil || os.SameFile(authorityInfo, outputInfo) {
		return err
	}
	if _, err := os.Lstat(filepath.Join(outputDirectory, authorityKeyFile)); err == nil {
		return fmt.Errorf("directory %s has the %s of another certificate authority, whose files would be replaced", outputDirectory, authorityKeyFile)
	}
	if role == RoleController {
		return copyFiles(authorityDirectory, outputDirectory, grantPublicKeyFile, grantPrivateKeyFile)
	}
	path := filepath.Join(outputDirectory, grantPrivateKeyFile)
	if leftKey, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		if authorityKey, _ := os.ReadFile(filepath.Join(authorityDirectory, grantPrivateKeyFile)); err != nil || !bytes.Equal(leftKey, authorityKey) {
			return fmt.Errorf("a %s must not have %s, of which %s has no copy; move it away", role, path, authorityDirectory)
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return copyFiles(authorityDirectory, outputDirectory, grantPublicKeyFile)
}

func copyFiles(sourceDirectory, targetDirectory string, names ...string) error {
	for _, name := range names {
		contents, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		if err != nil {
			return err
		}
		if err := writeFile(targetDirectory, name, contents); err != nil {
			return err
		}
	}
	return nil
}

// checkPrivate refuses a key that users outside its owner and group can access or replace.
func checkPrivate(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o007 != 0 {
		return fmt.Errorf("%s has mode %04o, expected no access for others; run chmod o= on it", path, info.Mode().Perm())
	}
	if parent, err := os.Stat(filepath.Dir(path)); err == nil && parent.Mode()&(os.ModeSticky|0o002) == 0o002 {
		return fmt.Errorf("%s has mode %04o, expected no write access for others; run chmod o-w on it", filepath.Dir(path), parent.Mode().Perm())
	}
	return err
}

func writeCertificate(directory, name string, der []byte) error {
	return writeFile(directory, name, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
}

func writePrivateKey(directory, name string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return writeFile(directory, name, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

func writePublicKey(directory, name string, key any) error {
	der, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return err
	}
	return writeFile(directory, name, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}))
}

// readKey parses the first PEM block of the file at path as a key of type K.
func readKey[K any](path string, parse func(der []byte) (any, error)) (K, error) {
	var key K
	contents, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	block, _ := pem.Decode(contents)
	if block == nil {
		return key, fmt.Errorf("%s contains no PEM block", path)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return key, fmt.Errorf("parse %s: %w", path, err)
	}
	key, ok := parsed.(K)
	if !ok {
		return key, fmt.Errorf("%s contains a key of type %T, expected %T", path, parsed, key)
	}
	return key, nil
}
