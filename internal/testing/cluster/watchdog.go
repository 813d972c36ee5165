package cluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"drainless/internal/vmm/drivers"
)

// copiesDirectoryName is the part of a host's runtime directory that has one subdirectory per guest.
const copiesDirectoryName = "copies"

// maxConcurrentDestroyCount bounds the guests of one host that are killed at once.
const maxConcurrentDestroyCount = 16

// watchdog is a process that removes the guests and temporary files of a
// cluster, also when the process that started the cluster is killed.
type watchdog struct {
	command *exec.Cmd
	// livenessPipe is the write end of the watchdog's standard input, and the
	// standard output of every daemon. So the watchdog reads EOF exactly when no
	// process remains that could start a guest.
	livenessPipe *os.File
}

func startWatchdog(config *Config, runtimeDirectory string) (*watchdog, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	arguments := append([]string{"cluster", "watchdog", "--", runtimeDirectory}, config.TemporaryDirectories...)
	command := exec.Command(filepath.Join(filepath.Dir(config.Binary), "drainless-testing"), arguments...)
	command.Stdin = reader
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return nil, errors.Join(fmt.Errorf("start the cluster watchdog: %w", err), writer.Close())
	}
	return &watchdog{command: command, livenessPipe: writer}, nil
}

// stop ends the watchdog after the caller has done the cleanup itself.
func (w *watchdog) stop() {
	_ = w.command.Process.Kill()
	_ = w.command.Wait() // It reports the signal above.
	w.livenessPipe.Close()
}

// RunWatchdog is the body of `drainless cluster watchdog`. Once liveness has
// ended, it destroys the guests in runtimeDirectory and removes that directory
// and temporaryDirectories.
func RunWatchdog(liveness io.Reader, runtimeDirectory string, temporaryDirectories []string) error {
	if _, err := io.Copy(io.Discard, liveness); err != nil {
		return err
	}
	return removeClusterState(runtimeDirectory, temporaryDirectories)
}

func removeClusterState(runtimeDirectory string, temporaryDirectories []string) error {
	err := forEachSubdirectory(runtimeDirectory, destroyHostState)
	if err == nil {
		err = os.RemoveAll(runtimeDirectory)
	}
	for _, directory := range temporaryDirectories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}

// destroyHostState kills the guests of a host whose agent is dead, and removes its runtime directory.
func destroyHostState(runtimeDirectory string) error {
	if err := forEachSubdirectory(filepath.Join(runtimeDirectory, copiesDirectoryName), drivers.New(drivers.Config{}).Destroy); err != nil {
		return err
	}
	return os.RemoveAll(runtimeDirectory)
}

// forEachSubdirectory calls visit concurrently for each subdirectory of directory, which need not exist.
func forEachSubdirectory(directory string, visit func(path string) error) error {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentDestroyCount)
	for _, entry := range entries {
		if entry.IsDir() {
			group.Go(func() error { return visit(filepath.Join(directory, entry.Name())) })
		}
	}
	return group.Wait()
}
