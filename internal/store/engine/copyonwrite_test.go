package engine

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// copyOnWriteFileSystem has no space for any write to the files that existed when it was made.
type copyOnWriteFileSystem struct {
	*MemoryFileSystem
	names map[string]bool
}

type copyOnWriteFile struct{ File }

func (copyOnWriteFile) WriteAt([]byte, int64) (int, error) { return 0, syscall.ENOSPC }

func newCopyOnWriteFileSystem(base *MemoryFileSystem) copyOnWriteFileSystem {
	system := copyOnWriteFileSystem{base, map[string]bool{}}
	for _, file := range base.files {
		system.names[file.name] = true
	}
	return system
}

func (c copyOnWriteFileSystem) IsCopyOnWrite(name string) bool { return c.names[name] }

func (c copyOnWriteFileSystem) Open(name string) (File, int64, error) {
	file, sizeBytes, err := c.MemoryFileSystem.Open(name)
	if c.names[name] {
		file = copyOnWriteFile{file}
	}
	return file, sizeBytes, err
}

func (c copyOnWriteFileSystem) Remove(name string) error {
	err := c.MemoryFileSystem.Remove(name)
	if err == nil {
		delete(c.names, name)
	}
	return err
}

func (c copyOnWriteFileSystem) Reallocate(name string) (bool, error) {
	_, sizeBytes, _ := c.Open(name)
	if availableBytes, _ := c.GetAvailableBytes(); availableBytes >= uint64(sizeBytes) {
		delete(c.names, name)
	}
	return !c.names[name], nil
}

// overwriteLoad overwrites random blocks, and has the latest sequence number of each.
type overwriteLoad struct {
	sequences []uint64
	sequence  uint64
}

func (l *overwriteLoad) writeBlocks(e *Engine, writeCount int) error {
	random := rand.New(rand.NewPCG(l.sequence, 0))
	for range writeCount {
		block := l.sequence
		if block >= uint64(len(l.sequences)) {
			block = random.Uint64N(uint64(len(l.sequences)))
		}
		version := newVersion(1, l.sequence+1)
		if _, err := e.Write(testKey, newWrite(testKey, Extent{version, block, 1, false})); err != nil {
			return err
		}
		l.sequence++
		l.sequences[block] = l.sequence
		if _, err := e.Settle(testKey, version); err != nil {
			return err
		}
		for hasProgressed := l.sequence%128 == 0; hasProgressed; {
			_, commitError := e.Commit()
			var err error
			if hasProgressed, err = e.Maintain(); err != nil || commitError != nil {
				return errors.Join(commitError, err)
			}
		}
	}
	_, err := e.Commit()
	return err
}

func (l *overwriteLoad) requireBlocks(t *testing.T, e *Engine) {
	t.Helper()
	for block, sequence := range l.sequences {
		requireData(t, e, uint64(block), sequence)
	}
}

func TestFullCopyOnWriteLogStartsAndConvertsItself(t *testing.T) {
	const fileBytes, fileCount, blockCount = 1 << 20, 24, 3500
	base, load := NewMemoryFileSystem(), overwriteLoad{sequences: make([]uint64, blockCount)}
	base.SetCapacity(fileCount*fileBytes + superblockCopyCount*pageBytes)
	require.NoError(t, load.writeBlocks(openEngine(t, base, fileBytes), 3*blockCount))
	base.Crash(nil)
	base.SetCapacity(base.GetUsedBytes())

	// Each start but the last is interrupted, one operation later than the previous one.
	system, random := newCopyOnWriteFileSystem(base), rand.New(rand.NewPCG(1, 0))
	for operationCount := range 12 {
		base.FailAfter(operationCount)
		_, _ = Open(system, Options{Random: random.Uint64})
		base.Crash(random)
	}
	e := reopenWithoutLoss(t, system)
	load.requireBlocks(t, e)
	require.NoError(t, load.writeBlocks(e, 4*blockCount))
	require.Empty(t, system.names)
	requireAccounting(t, e)
	base.Crash(nil)
	load.requireBlocks(t, reopenWithoutLoss(t, system))
}

// mountBtrfs returns the root of a new file system, or skips the test.
func mountBtrfs(t *testing.T) string {
	t.Helper()
	imagePath, mountPoint := filepath.Join(t.TempDir(), "image"), t.TempDir()
	for _, arguments := range [][]string{{"truncate", "--size=128M", imagePath}, {"mkfs.btrfs", imagePath}, {"mount", "-o", "loop", imagePath, mountPoint}} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Skipf("needs root, loop devices and btrfs: %s: %v: %s", arguments[0], err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return mountPoint
}

// fillFileSystem allocates all free space to a file in directory.
func fillFileSystem(t *testing.T, directory string) (path string) {
	t.Helper()
	file, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	defer file.Close()
	var offset int64
	for sizeBytes := int64(1 << 20); sizeBytes >= pageBytes; sizeBytes /= 2 {
		for unix.Fallocate(int(file.Fd()), 0, offset, sizeBytes) == nil {
			offset += sizeBytes
		}
	}
	return file.Name()
}

func TestLogOnFullBtrfsIsOverwrittenInPlace(t *testing.T) {
	const fileBytes, blockCount = 1 << 20, 1500
	for name, isFromRelease := range map[string]bool{"new log": false, "log of an earlier release": true} {
		t.Run(name, func(t *testing.T) {
			mountPoint, load := mountBtrfs(t), overwriteLoad{sequences: make([]uint64, blockCount)}
			path := filepath.Join(mountPoint, "log")
			directory := openTestDirectory(t, path)
			require.NoError(t, directory.CheckOverwrites())
			if isFromRelease {
				require.NoError(t, unix.IoctlSetPointerInt(int(directory.handle.Fd()), unix.FS_IOC_SETFLAGS, 0))
				directory.copyOnWrite = copyOnWriteSupport{}
			}
			e := openEngine(t, directory, fileBytes)
			require.NoError(t, load.writeBlocks(e, 3*blockCount))
			require.NoError(t, errors.Join(e.Close(), directory.Close()))
			fillFileSystem(t, mountPoint)

			directory = openTestDirectory(t, path)
			defer directory.Close()
			e = reopenWithoutLoss(t, directory)
			require.NoError(t, load.writeBlocks(e, 3*blockCount))
			load.requireBlocks(t, e)
			require.NoError(t, e.Close())
		})
	}
}

func TestOverwriteOfSharedExtentWaitsForSpace(t *testing.T) {
	const fileBytes = 4 << 20
	mountPoint := mountBtrfs(t)
	directory := openTestDirectory(t, mountPoint)
	defer directory.Close()
	file, err := directory.Create("original", fileBytes, true)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, exec.Command("cp", "--reflink=always", filepath.Join(mountPoint, "original"), filepath.Join(mountPoint, "copy")).Run())
	fillerPath := fillFileSystem(t, mountPoint)
	var cause error
	directory.ShouldRetry = func(err error) bool {
		cause = err
		_ = os.Remove(fillerPath)
		return true
	}
	_, err = file.WriteAt(allocateAligned(fileBytes), 0)
	require.NoError(t, err)
	require.ErrorContains(t, cause, "delete the snapshots")
}

func TestFileSystemThatAlwaysCopiesIsNamed(t *testing.T) {
	directory := openTestDirectory(t, t.TempDir())
	defer directory.Close()
	directory.copyOnWrite = copyOnWriteSupport{typeName: copyOnWriteTypes[zfsMagic]}
	require.ErrorIs(t, directory.CheckOverwrites(), ErrCopyOnWrite)
	require.ErrorContains(t, directory.CheckOverwrites(), "zfs")
}
