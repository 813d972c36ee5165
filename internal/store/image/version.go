package image

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

var (
	errSourceChanged = errors.New("the image has changed while it was read; import it again once nothing writes it")
	contentsSeed     = maphash.MakeSeed()
)

// contentsVersion differs after a change of a source. The contents are hashed too, because a
// block device has no time of modification, and a store to a dirty mapped page does not change it.
type contentsVersion struct {
	sizeBytes          int64
	modificationUnixNs int64
	contentsHash       uint64
}

func (s *Source) readVersion(ctx context.Context) (version contentsVersion, err error) {
	info, err := s.File.Stat()
	if err != nil {
		return version, err
	} else if info.Mode().IsRegular() {
		version.modificationUnixNs = info.ModTime().UnixNano()
	}
	if version.sizeBytes, err = s.File.Seek(0, io.SeekEnd); err == nil && !s.isPrivate {
		version.contentsHash, err = hashContents(ctx, s.File, version.sizeBytes)
	}
	return version, err
}

// hashContents leaves out zero blocks, since the page cache decides which of them are holes.
func hashContents(ctx context.Context, file *os.File, sizeBytes int64) (uint64, error) {
	var hash maphash.Hash
	hash.SetSeed(contentsSeed)
	// The runtime aligns an allocation of chunkBytes to a page, which suffices for O_DIRECT.
	chunk, zeros := make([]byte, chunkBytes), make([]byte, blockBytes)
	for offset := findData(file, 0, sizeBytes, sizeBytes); offset < sizeBytes; offset = findData(file, offset, sizeBytes, sizeBytes) {
		length, err := file.ReadAt(chunk, offset)
		if errors.Is(err, io.EOF) && offset+int64(length) < sizeBytes {
			return 0, errSourceChanged
		} else if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		for block := range slices.Chunk(chunk[:length], blockBytes) {
			if offset += int64(len(block)); !bytes.Equal(block, zeros[:len(block)]) {
				maphash.WriteComparable(&hash, offset)
				_, _ = hash.Write(block)
			}
		}
		if ctx.Err() != nil {
			return 0, context.Cause(ctx)
		}
	}
	return hash.Sum64(), nil
}

// CheckUnchanged fails if the source has been written since it was opened.
// It bypasses the page cache of a block device, so it also fails if earlier reads were stale.
func (s *Source) CheckUnchanged(ctx context.Context) error {
	if err := s.setDeviceFlags(unix.O_DIRECT); err != nil {
		return err
	}
	current, err := s.readVersion(ctx)
	if err == nil && current != s.version {
		return errSourceChanged
	}
	return err
}
