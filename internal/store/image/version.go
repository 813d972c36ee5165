package image

import (
	"context"
	"errors"
	"hash/maphash"
	"io"
)

var (
	errSourceChanged = errors.New("the image has changed while it was read; import it again once nothing writes it")
	contentsSeed     = maphash.MakeSeed()
)

// contentsVersion differs after a change of a source. A block device has
// no time of modification, so its contents are hashed instead.
type contentsVersion struct {
	sizeBytes          int64
	modificationUnixNs int64
	contentsHash       uint64
}

func (s *Source) readVersion(ctx context.Context) (contentsVersion, error) {
	info, err := s.File.Stat()
	if err != nil {
		return contentsVersion{}, err
	} else if info.Mode().IsRegular() {
		return contentsVersion{sizeBytes: info.Size(), modificationUnixNs: info.ModTime().UnixNano()}, nil
	}
	var hash maphash.Hash
	hash.SetSeed(contentsSeed)
	chunk := make([]byte, chunkBytes)
	for offset := int64(0); err == nil; offset += chunkBytes {
		var length int
		length, err = s.File.ReadAt(chunk, offset)
		_, _ = hash.Write(chunk[:length])
		if ctx.Err() != nil {
			return contentsVersion{}, context.Cause(ctx)
		}
	}
	if !errors.Is(err, io.EOF) {
		return contentsVersion{}, err
	}
	return contentsVersion{contentsHash: hash.Sum64()}, nil
}

// CheckUnchanged fails if the source has been written since it was opened.
func (s *Source) CheckUnchanged(ctx context.Context) error {
	current, err := s.readVersion(ctx)
	if err == nil && current != s.version {
		return errSourceChanged
	}
	return err
}
