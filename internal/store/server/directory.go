package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/time/rate"

	"drainless/internal/platform/filelock"
	"drainless/internal/store/engine"
)

const (
	logDirectoryName = "log"
	// corruptLogPrefix, with a timestamp, names a log that an earlier release has set aside.
	corruptLogPrefix = "corrupt-log-"
	// maxLoggedSegmentCount bounds the segments in one log line.
	maxLoggedSegmentCount = 100
	// maxReplayWorkerCount goroutines apply records as fast as one reads them.
	maxReplayWorkerCount  = 8
	writeRetryDelay       = 100 * time.Millisecond
	writeRetryLogInterval = 10 * time.Second
)

// runWithEngine locks the data directory and opens its log for the duration of run.
func (d *daemon) runWithEngine(ctx context.Context, run func() error) (err error) {
	path := d.config.DataDirectory
	describeError := func(err error) error { return fmt.Errorf("--data-directory %q: %w", path, err) }
	// The controller would tell this node to drop the replicas of another.
	lock, err := filelock.ClaimDirectory(path, d.config.Credentials.Identity().Name)
	if err != nil {
		return describeError(err)
	}
	defer lock.Close()
	// The log may be a link or a mount that another data directory has too.
	logPath := filepath.Join(path, logDirectoryName)
	logLock, err := filelock.LockDirectory(logPath)
	if err != nil {
		return describeError(err)
	}
	defer logLock.Close()
	if d.mountPoint, err = findMountPoint(logPath); err != nil {
		return describeError(err)
	}
	if d.directory, err = engine.OpenDirectory(logPath); err != nil {
		return describeError(err)
	}
	defer d.directory.Close()
	if err := d.checkFileSystem(); err != nil {
		return describeError(err)
	}
	logLimit := rate.Sometimes{Interval: writeRetryLogInterval}
	d.directory.ShouldRetry = func(cause error) bool {
		logLimit.Do(func() { d.logger.Error("a write to the log waits", "error", cause) })
		time.Sleep(writeRetryDelay)
		return ctx.Err() == nil
	}
	if d.readQueue, err = engine.NewReadQueue(); err != nil {
		return err
	}
	var opened atomic.Pointer[engine.Engine]
	defer limitGarbage(&opened)()
	if err := d.openEngine(); err != nil {
		d.readQueue.Close()
		return describeError(err)
	}
	opened.Store(d.engine)
	d.logDamage()
	err = run()
	if d.readQueue.Close(); err != nil {
		_ = d.engine.Close()
		return err
	}
	if err = d.engine.Close(); err == nil && d.replicas != nil {
		d.saveStopRecord()
	}
	return err
}

// checkFileSystem refuses only a new log, because the data of an existing one must stay reachable.
func (d *daemon) checkFileSystem() error {
	cause := d.directory.CheckOverwrites()
	if cause == nil {
		return nil
	}
	if hasLog, err := d.directory.HasLog(); err != nil || !hasLog {
		return cmp.Or(err, cause)
	}
	d.logger.Warn("this node stops writing whenever its file system is full; move its replicas away with `drainless store remove`", "error", cause)
	return nil
}

func (d *daemon) openEngine() (err error) {
	var fileSystem engine.FileSystem = d.directory
	if wrap := d.config.Hooks.WrapFileSystem; wrap != nil {
		fileSystem = wrap(fileSystem)
	}
	d.engine, err = engine.Open(fileSystem, engine.Options{
		FileBytes: int64(d.config.LogFileSize), IndexCacheBytes: int64(d.config.IndexCacheSize), ReadQueue: d.readQueue,
		ReplayWorkerCount: min(runtime.GOMAXPROCS(0), maxReplayWorkerCount), Random: generateRandom,
	})
	if errors.Is(err, engine.ErrFull) {
		return fmt.Errorf("%w; the node starts once its file system has space for a few more log files", err)
	}
	if errors.Is(err, engine.ErrCorruptLog) {
		return fmt.Errorf("%w; no file was changed, and the node rebuilds from its peers once %q is moved away", err, logDirectoryName)
	}
	return err
}

func (d *daemon) logDamage() {
	damage := d.engine.GetDamage()
	if damage.RestoredBatchCount > 0 {
		d.logger.Warn("reconstructed corrupt log metadata; nothing is lost", "batch_count", damage.RestoredBatchCount)
	}
	if damage.LostCommitCount > 0 {
		d.logger.Error("commits of the log are corrupt; the replicas keep their other data, and rebuild from their peers before they vote", "commit_count", damage.LostCommitCount)
	}
	if damage.MissingBlockCount > 0 {
		d.logger.Error("log files are missing or truncated; their blocks are corrupt until repair has copied them", "block_count", damage.MissingBlockCount)
	}
	for segments := range slices.Chunk(damage.Segments, maxLoggedSegmentCount) {
		d.logger.Warn("the damage may have touched these segments", "segments", segments)
	}
	entries, _ := os.ReadDir(d.config.DataDirectory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), corruptLogPrefix) {
			d.logger.Warn("a log that an earlier release set aside takes space; delete it if no disk is degraded, or stop the node and move it back to recover from it",
				"path", filepath.Join(d.config.DataDirectory, entry.Name()))
		}
	}
}

// findMountPoint returns where the file system of path is mounted.
func findMountPoint(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return "", err
	}
	mounts, err := mountinfo.GetMounts(nil)
	return selectMountPoint(mounts, path), err
}

// selectMountPoint ignores a directory that is mounted onto itself. systemd does
// that to a service's state directory, whether or not the device beneath is mounted.
func selectMountPoint(mounts []*mountinfo.Info, path string) string {
	type deviceLocation struct {
		major, minor int
		path         string
	}
	slices.SortStableFunc(mounts, func(a, b *mountinfo.Info) int { return len(a.Mountpoint) - len(b.Mountpoint) })
	var selected deviceLocation
	mountPoint := "/"
	for _, mount := range mounts {
		relativePath, err := filepath.Rel(mount.Mountpoint, path)
		location := deviceLocation{mount.Major, mount.Minor, filepath.Join(mount.Root, relativePath)}
		if err == nil && filepath.IsLocal(relativePath) && location != selected {
			selected, mountPoint = location, mount.Mountpoint
		}
	}
	return mountPoint
}

func generateRandom() uint64 {
	var bytes [8]byte
	rand.Read(bytes[:])
	return binary.LittleEndian.Uint64(bytes[:])
}
