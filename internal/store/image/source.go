package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
)

// ErrUnsuitable marks a file whose contents show that its bytes are not those of a
// usable disk. OpenRawSource accepts it.
var ErrUnsuitable = errors.New("cannot be imported")

// Source has the raw contents of a disk.
type Source struct {
	File      *os.File
	SizeBytes int64
}

// OpenRawSource opens a regular file or a block device, whatever it contains.
func OpenRawSource(path string) (*Source, error) {
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() && info.Mode().Type() != fs.ModeDevice {
		return nil, fmt.Errorf("%s is neither a regular file nor a block device", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	source := &Source{File: file}
	if err := source.updateSize(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return source, nil
}

// OpenSource opens a disk image. If it is not raw, OpenSource calls onConvert, and
// qemu-img converts it to an unlinked sparse file in $TMPDIR or /var/tmp.
func OpenSource(ctx context.Context, path string, onConvert func(formatName string)) (*Source, error) {
	source, err := OpenRawSource(path)
	if err != nil {
		return nil, err
	}
	if err = source.convertToRaw(ctx, onConvert); err == nil {
		err = source.checkSectorSize()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), source.File.Close())
	}
	return source, nil
}

func (s *Source) updateSize() (err error) {
	if s.SizeBytes, err = s.File.Seek(0, io.SeekEnd); err == nil && s.SizeBytes == 0 {
		return errors.New("the image is empty")
	}
	return err
}

// readPadded returns length bytes from offset on, with zeros beyond the end of the file.
func (s *Source) readPadded(offset int64, length int) ([]byte, error) {
	contents := make([]byte, length)
	if _, err := s.File.ReadAt(contents, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return contents, nil
}

func (s *Source) convertToRaw(ctx context.Context, onConvert func(formatName string)) error {
	header, headerErr := s.readPadded(0, headerBytes)
	lastSector, sectorErr := s.readPadded(max(0, s.SizeBytes-sectorBytes), sectorBytes)
	if err := cmp.Or(headerErr, sectorErr); err != nil {
		return err
	}
	formatName, err := detectFormat(header, lastSector)
	if err != nil {
		return fmt.Errorf("this %s file %w: %w", formatName, ErrUnsuitable, err)
	} else if formatName == "" {
		return nil
	}
	onConvert(formatName)
	converted, err := os.CreateTemp(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "drainless-import-")
	if err != nil {
		return err
	}
	original := s.File
	defer original.Close()
	s.File = converted
	if err := os.Remove(converted.Name()); err != nil {
		return err
	}
	if err := convertFile(ctx, formatName, original, s.SizeBytes, converted); err != nil {
		return fmt.Errorf("convert this %s file to %s: %w", formatName, converted.Name(), err)
	}
	return s.updateSize()
}
