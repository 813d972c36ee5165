package engine

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// The engine overwrites allocated files, and cannot refuse those writes. On a copy-on-write
// file system each one needs new space. See journal/bugs/store/btrfs-enospc-crash-loop.md.

const (
	// The inode flags of linux/fs.h.
	compressFlag, noCopyOnWriteFlag = 0x4, 0x800000
	zfsMagic                        = 0x2fc12fc1
	// reallocationName is the temporary file of Reallocate.
	reallocationName = "reallocation.tmp"
)

// ErrCopyOnWrite reports a file system on which every overwrite needs new space.
var ErrCopyOnWrite = errors.New("the file system cannot overwrite files in place")

// copyOnWriteTypes has the names of the file systems that copy by default, by magic number.
var copyOnWriteTypes = map[uint32]string{unix.BTRFS_SUPER_MAGIC: "btrfs", unix.BCACHEFS_SUPER_MAGIC: "bcachefs", zfsMagic: "zfs"}

// copyOnWriteSupport describes the file system of a Directory.
type copyOnWriteSupport struct {
	// typeName is empty unless the type is in copyOnWriteTypes.
	typeName string
	// isDisabled is set if the directory has noCopyOnWriteFlag, which new files inherit.
	isDisabled bool
	// canShareExtents is set if a snapshot or a reflink copy can make an overwrite need space.
	canShareExtents bool
}

func hasNoCopyOnWriteFlag(handle *os.File) bool {
	flags, err := unix.IoctlGetUint32(int(handle.Fd()), unix.FS_IOC_GETFLAGS)
	return err == nil && flags&noCopyOnWriteFlag != 0
}

// disableCopyOnWrite tries the flag on any file system, because an overlay hides the type beneath it.
func (d *Directory) disableCopyOnWrite() error {
	descriptor := int(d.handle.Fd())
	var status unix.Statfs_t
	if err := unix.Fstatfs(descriptor, &status); err != nil {
		return &os.PathError{Op: "fstatfs", Path: d.root.Name(), Err: err}
	}
	if flags, err := unix.IoctlGetUint32(descriptor, unix.FS_IOC_GETFLAGS); err == nil && flags&noCopyOnWriteFlag == 0 {
		_ = unix.IoctlSetPointerInt(descriptor, unix.FS_IOC_SETFLAGS, int(flags&^compressFlag|noCopyOnWriteFlag))
	}
	support := &d.copyOnWrite
	support.typeName, support.isDisabled = copyOnWriteTypes[uint32(status.Type)], hasNoCopyOnWriteFlag(d.handle)
	support.canShareExtents = support.typeName != "" || support.isDisabled || uint32(status.Type) == unix.XFS_SUPER_MAGIC
	if _, err := d.root.Lstat(reallocationName); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return d.Remove(reallocationName)
}

// CheckOverwrites returns an error that wraps ErrCopyOnWrite if even new files are copy-on-write.
func (d *Directory) CheckOverwrites() error {
	if support := d.copyOnWrite; support.typeName != "" && !support.isDisabled {
		return fmt.Errorf("%w: %s does not accept the attribute No_COW for %s; use ext4 or XFS", ErrCopyOnWrite, support.typeName, d.root.Name())
	}
	return nil
}

// IsCopyOnWrite implements FileSystem.
func (d *Directory) IsCopyOnWrite(name string) bool {
	if !d.copyOnWrite.isDisabled {
		return d.copyOnWrite.typeName != ""
	}
	handle, err := d.root.Open(name)
	if err != nil {
		return false
	}
	defer handle.Close()
	return !hasNoCopyOnWriteFlag(handle)
}

// Reallocate implements FileSystem.
func (d *Directory) Reallocate(name string) (isReplaced bool, err error) {
	if d.CheckOverwrites() != nil {
		return false, nil
	}
	if d.copyFile(name, reallocationName) != nil || d.root.Rename(reallocationName, name) != nil {
		_ = d.Remove(reallocationName) // The next start tries again.
		return false, nil
	}
	return true, d.handle.Sync()
}

// copyFile copies through a buffer, because the kernel would share the extents.
func (d *Directory) copyFile(sourceName, destinationName string) error {
	source, sizeBytes, err := d.Open(sourceName)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := d.Create(destinationName, sizeBytes, false)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(io.NewOffsetWriter(destination, 0), io.NewSectionReader(source, 0, sizeBytes), allocateAligned(transferBytes))
	return errors.Join(err, destination.Sync(), destination.Close())
}

// replaceCopyOnWriteFiles makes room for, and then reallocates, the copy-on-write files that are written
// before they retire. The others are removed when they retire. It precedes the first write of a start.
func (e *Engine) replaceCopyOnWriteFiles(end logCursor) error {
	t := &e.files
	for _, file := range t.slots {
		if file != nil {
			file.isCopyOnWrite = t.system.IsCopyOnWrite(formatFileName(file.slot))
		}
	}
	// An unused file may have the only evidence of a lost commit, until the superblock records it.
	if e.damage.LostCommitCount == 0 && slices.ContainsFunc(t.slots, func(file *logFile) bool { return file != nil && file.isCopyOnWrite && !file.isInUse }) {
		if err := e.removeUnusedCopyOnWriteFiles(end); err != nil {
			return err
		}
	}
	if e.superblockFile != nil {
		if _, err := t.reallocateFile(superblockName, &e.superblockFile); err != nil {
			return err
		}
	}
	if head := t.getFile(end.slot); head != nil {
		return t.reallocateLogFile(head)
	}
	return nil
}

// removeUnusedCopyOnWriteFiles first syncs the superblock and the last commit, which may be what freed them.
func (e *Engine) removeUnusedCopyOnWriteFiles(end logCursor) error {
	t := &e.files
	if e.superblockFile != nil {
		if err := e.superblockFile.Sync(); err != nil {
			return err
		}
	}
	for _, file := range t.slots {
		if file != nil && file.isInUse && file.lastCommit+1 >= end.commit && !file.isShort() {
			if err := file.Sync(); err != nil {
				return err
			}
		}
	}
	for slot, file := range t.slots {
		if file != nil && file.isCopyOnWrite && !file.isInUse && !file.isShort() {
			t.slots[slot] = nil
			if err := errors.Join(file.Close(), t.system.Remove(formatFileName(file.slot))); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *logFile) isShort() bool {
	_, isShort := f.File.(shortFile)
	return isShort
}

func (t *fileTable) reallocateLogFile(file *logFile) (err error) {
	if file.isCopyOnWrite && !file.isShort() {
		file.isCopyOnWrite, err = t.reallocateFile(formatFileName(file.slot), &file.File)
	}
	return err
}

// reallocateFile leaves a file as it is if the copy fails, since it works as long as there is space.
func (t *fileTable) reallocateFile(name string, file *File) (isCopyOnWrite bool, err error) {
	if !t.system.IsCopyOnWrite(name) {
		return false, nil
	}
	if isReplaced, err := t.system.Reallocate(name); !isReplaced || err != nil {
		return true, err
	}
	reopened, _, err := t.system.Open(name)
	if err != nil {
		return false, err
	}
	previous := *file
	*file = reopened
	return false, previous.Close()
}

// removeCopyOnWriteFile deletes one retired file that must not be reused, and reports whether there was one.
func (e *Engine) removeCopyOnWriteFile() (bool, error) {
	t := &e.files
	index := slices.IndexFunc(t.retired, func(file *logFile) bool { return file.isCopyOnWrite && t.isReleased(file, e.log.durableCommit) })
	if index < 0 {
		return false, nil
	}
	file := t.retired[index]
	t.retired = slices.Delete(t.retired, index, index+1)
	return true, t.removeFile(file, e.runUnlocked)
}
