package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrUnsuitable marks a file whose contents show that its bytes are not those of a
// usable disk. OpenRawSource accepts it.
var ErrUnsuitable = errors.New("cannot be imported")

// Source has the raw contents of a disk.
type Source struct {
	File      *os.File
	SizeBytes int64
	// Overlays are applied after the file by a restore. They count for its space.
	Overlays []*Backup
	version  contentsVersion
	// isPrivate marks the unlinked result of a conversion, which nothing else can write.
	isPrivate bool
	// isBlockDevice marks a source whose page cache misses writes to its partitions, and those of other machines.
	isBlockDevice bool
}

// OpenRawSource opens a regular file or a block device, whatever it contains.
func OpenRawSource(ctx context.Context, path string) (*Source, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	isBlockDevice := info.Mode().Type() == fs.ModeDevice
	if !info.Mode().IsRegular() && !isBlockDevice {
		return nil, fmt.Errorf("%s is neither a regular file nor a block device", path)
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	source := &Source{File: file, isBlockDevice: isBlockDevice}
	if err = cmp.Or(checkNoWriter(file), source.setDeviceFlags(unix.O_DIRECT)); err == nil {
		err = source.inspectFile(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return source, nil
}

// OpenSource opens a disk image. If it is not raw, OpenSource calls onConvert, and
// qemu-img converts it to an unlinked sparse file in $TMPDIR or /var/tmp.
func OpenSource(ctx context.Context, path string, onConvert func(formatName string)) (*Source, error) {
	source, err := OpenRawSource(ctx, path)
	if err != nil {
		return nil, err
	}
	if err := source.interpretFormat(ctx, onConvert); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), source.File.Close())
	}
	return source, nil
}

// interpretFormat reads a block device through its page cache, because headers and tables are not aligned.
func (s *Source) interpretFormat(ctx context.Context, onConvert func(formatName string)) error {
	if s.isBlockDevice {
		_ = unix.Fadvise(int(s.File.Fd()), 0, 0, unix.FADV_DONTNEED) // A conversion detects any stale page that remains.
	}
	if err := s.setDeviceFlags(0); err != nil {
		return err
	}
	if err := s.convertToRaw(ctx, onConvert); err != nil {
		return err
	}
	return cmp.Or(s.checkSectorSize(), s.setDeviceFlags(unix.O_DIRECT))
}

// setDeviceFlags sets the file status flags of a block device. With O_DIRECT, reads of s.File must be aligned to its sectors.
func (s *Source) setDeviceFlags(flags int) error {
	if !s.isBlockDevice {
		return nil
	}
	_, err := unix.FcntlInt(s.File.Fd(), unix.F_SETFL, flags)
	return os.NewSyscallError("fcntl", err)
}

// inspectFile sets the version and the size of a file that has just been opened or written.
func (s *Source) inspectFile(ctx context.Context) (err error) {
	if s.version, err = s.readVersion(ctx); err != nil {
		return err
	}
	if s.SizeBytes = s.version.sizeBytes; s.SizeBytes == 0 {
		return errors.New("the image is empty")
	}
	return nil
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
	inputFormat, err := detectFormat(header, lastSector)
	if err != nil {
		return fmt.Errorf("this %s file %w: %w", inputFormat.name, ErrUnsuitable, err)
	} else if inputFormat.name == "" {
		return s.checkRawLength(header)
	}
	onConvert(inputFormat.name)
	if s.isBlockDevice {
		// qemu-img reads the page cache, so the device must be compared with that.
		if err := s.inspectFile(ctx); err != nil {
			return err
		}
	}
	converted, err := os.CreateTemp(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "drainless-import-")
	if err != nil {
		return err
	}
	original := *s
	defer original.File.Close()
	s.File, s.isPrivate, s.isBlockDevice = converted, true, false
	if err := os.Remove(converted.Name()); err != nil {
		return err
	}
	err = convertFile(ctx, inputFormat, &original, header, converted)
	if err := cmp.Or(original.CheckUnchanged(ctx), err); err != nil {
		return fmt.Errorf("convert this %s file to %s: %w", inputFormat.name, converted.Name(), err)
	}
	return s.inspectFile(ctx)
}

// checkRawLength refuses a file without a signature that shows signs of a truncation or of compression.
func (s *Source) checkRawLength(header []byte) error {
	extension := strings.ToLower(filepath.Ext(s.File.Name()))
	// The format has no magic number, so matchLZMAHeader misses some files.
	if extension == ".lzma" {
		return fmt.Errorf("this lzma file %w: %w, or rename it if it is a raw image", ErrUnsuitable, errCompressed)
	}
	// The signature of these formats is in the last sector.
	if slices.Contains([]string{".vhd", ".vpc", ".dmg"}, extension) {
		return fmt.Errorf("this file %w: it is truncated, or not a %s file: its last sector has no signature", ErrUnsuitable, extension)
	}
	if sectorCount := countPartitionedSectors(header); sectorCount > uint64(s.SizeBytes/sectorBytes) {
		return fmt.Errorf("this image %w: it is truncated: it has %d bytes, and its partition table covers %d sectors of %d bytes",
			ErrUnsuitable, s.SizeBytes, sectorCount, sectorBytes)
	}
	return nil
}
