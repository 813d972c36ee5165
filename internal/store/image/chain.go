package image

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// QEMU opens every file of a chain at once, with a default limit of 1,024 descriptors. It appends each base's
// path to the directory of its overlay without simplifying it, which leaves 1 KiB of PATH_MAX for the last one's path.
const (
	maxChainLength    = 1000
	maxChainPathBytes = 3072
)

// maxLinkCount is the kernel's limit on the symbolic links of one path.
const maxLinkCount = 40

// resolveDirectory returns the absolute directory of path without symbolic links, from which the kernel resolves "..".
func resolveDirectory(path string) (string, error) {
	// Every function of filepath that cleans a path would remove a ".." after a link.
	directory, _ := filepath.Split(path)
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		directory = workingDirectory + "/" + directory
	}
	return filepath.EvalSymlinks(directory)
}

// followLinks returns the export to which the image or manifest of b is a symbolic link, or b. Such a link, like
// "latest", may later name another export. But a link may also keep a moved file in its chain, so
// the result is the last target that has its image and its base if an earlier one has.
func (b *Backup) followLinks() *Backup {
	result := b
	for _, suffix := range []string{"", ManifestSuffix} {
		path := b.Path + suffix
		for range maxLinkCount {
			targetPath, err := os.Readlink(path)
			if err != nil {
				break
			}
			if directory, _ := filepath.Split(path); !filepath.IsAbs(targetPath) {
				targetPath = directory + targetPath
			}
			path = targetPath
			if target, err := LoadBackup(strings.TrimSuffix(path, suffix)); err == nil && target.canReplace(result) {
				result = target
			}
		}
	}
	return result
}

// canReplace reports whether b is the same export as other, and lacks no file that other has.
func (b *Backup) canReplace(other *Backup) bool {
	return b.DiskID == other.DiskID && b.isEqual(other.Identity) && (b.hasImage() || !other.hasImage()) && (b.hasBase() || !other.hasBase())
}

func (b *Backup) hasImage() bool {
	_, err := os.Stat(b.Path)
	return err == nil
}

func (b *Backup) hasBase() bool {
	if b.Base == nil {
		return false
	}
	_, err := b.loadBase()
	return err == nil
}

func (i Identity) isEqual(other Identity) bool {
	return i.Checksum == other.Checksum && slices.Equal(i.Cuts, other.Cuts)
}

// loadBase requires a base.
func (b *Backup) loadBase() (*Backup, error) {
	directory, err := resolveDirectory(b.Path)
	if err != nil {
		return nil, err
	}
	base, err := LoadBackup(filepath.Join(directory, b.Base.Path))
	if err != nil {
		return nil, fmt.Errorf("the base of %s: %w", b.Path, err)
	}
	if base.DiskID != b.DiskID || base.SizeBytes > b.SizeBytes || !base.isEqual(b.Base.Identity) {
		return nil, b.newWrongBaseError(base)
	}
	return base, nil
}

func (b *Backup) newWrongBaseError(base *Backup) error {
	return fmt.Errorf("%s is not the export on which %s builds", base.Path, b.Path)
}

// LoadChain reads the manifests of the export at path and of its bases, and returns them from the full export on.
func LoadChain(path string) ([]*Backup, error) { return loadChain(path, false) }

// LoadPartialChain is LoadChain, but its result begins after the last base that has no manifest here.
func LoadPartialChain(path string) ([]*Backup, error) { return loadChain(path, true) }

func loadChain(path string, isPartial bool) ([]*Backup, error) {
	b, err := LoadBackup(path)
	if err != nil {
		return nil, err
	}
	b = b.followLinks()
	chain, visited := []*Backup{b}, map[string]bool{}
	for b.Base != nil {
		base, err := b.loadBase()
		if isPartial && errors.Is(err, fs.ErrNotExist) {
			break
		}
		if err != nil {
			return nil, err
		}
		if visited[base.Path] {
			return nil, b.newWrongBaseError(base)
		}
		b, chain, visited[base.Path] = base, append(chain, base), true
	}
	slices.Reverse(chain)
	return chain, nil
}

// SetBase makes a new export incremental. bases is the result of LoadPartialChain.
func (b *Backup) SetBase(bases []*Backup) error {
	base := bases[len(bases)-1]
	switch {
	case base.DiskID != b.DiskID:
		return fmt.Errorf("%s is an export of disk %s with id %s, and not of %s with id %s", base.Path, base.DiskName, base.DiskID, b.DiskName, b.DiskID)
	case base.Generation != b.Generation:
		return fmt.Errorf("`disk recover` has changed disk %s since %s; start with a full export", b.DiskName, base.Path)
	}
	directory, err := resolveDirectory(b.Path)
	baseDirectory, baseErr := resolveDirectory(base.Path)
	if err := cmp.Or(err, baseErr); err != nil {
		return err
	}
	path, err := filepath.Rel(directory, filepath.Join(baseDirectory, filepath.Base(base.Path)))
	if err != nil {
		return err
	}
	if firstName, _, _ := strings.Cut(path, "/"); strings.Contains(firstName, ":") {
		path = "./" + path // With a slash before any colon, QEMU does not take the path for a protocol.
	}
	b.base, b.Base = base, &Base{Path: path, Identity: base.Identity}
	return b.measureChain(bases)
}

// measureChain sets the extent of the chain that b ends, and refuses one that qemu-img could not read.
func (b *Backup) measureChain(bases []*Backup) error {
	extent := ChainExtent{Length: 1}
	for _, member := range slices.Concat(bases, []*Backup{b}) {
		if member.Chain.Length > 0 {
			extent = member.Chain
		} else if member.Base != nil {
			directory, _ := filepath.Split(member.Base.Path)
			extent = ChainExtent{Length: extent.Length + 1, PathBytes: extent.PathBytes + len(directory)}
		}
	}
	if b.Chain = extent; extent.Length > maxChainLength || extent.PathBytes > maxChainPathBytes {
		return fmt.Errorf("the chain would have %d files and %d bytes of relative directories, and qemu-img reads at most %d and %d; start with a full export",
			extent.Length, extent.PathBytes, maxChainLength, maxChainPathBytes)
	}
	return nil
}
