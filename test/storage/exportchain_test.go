package storage

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/client"
	"drainless/internal/store/image"
	"drainless/internal/store/pool"
)

var chainSeedCount = flag.Uint64("chain-seeds", 3, "number of seeds of TestRandomExportChainsRestoreTheirSnapshots, from -seed on")

const (
	chainStepCount      = 14
	chainDirectoryBytes = 32 << 20
	// overlayTableBytes is the part of a disk that one table of an overlay describes.
	overlayTableBytes = 2 << 20
)

// modelSnapshot maps the index of each block that is not zero to its contents.
type modelSnapshot struct {
	name       string
	sizeBytes  int64
	blocks     map[int64][]byte
	writeCount int
}

// modelExport is an export that was complete at some time.
type modelExport struct {
	path     string
	snapshot *modelSnapshot
	base     *modelExport
}

// chainModel exports one disk to a small file system, and knows what each file there must restore to.
type chainModel struct {
	*testCluster
	random                            *rand.Rand
	directory, archiveDirectory, disk string
	current                           modelSnapshot
	// writtenBlocks has the index of each block that has got data, in the order of the writes.
	writtenBlocks []int64
	// exports has the latest one of each path. The files of archivedPaths are in archiveDirectory.
	exports       map[string]*modelExport
	latest        *modelExport
	archivedPaths []string
	restoreCount  int
}

// executeRequests runs requests one by one under an operator's grant, as a guest would.
func (m *chainModel) executeRequests(requests []*vdisk.Request) {
	grant, err := m.Operator.GrantDisk(m.T.Context(), &apiv1.GrantDiskRequest{Name: m.disk})
	require.NoError(m.T, err)
	storePool := pool.New(pool.Config{Transport: m.Operator.GetTransport(), Verifier: m.Operator.GetTransport().GrantVerifier(), Logger: slog.New(slog.DiscardHandler)})
	defer storePool.Close()
	events := make(chan struct{}, 1)
	attachment, err := storePool.Attach(client.Config{
		Grant: grant.Grant, Segments: grant.Segments, State: make([]byte, client.StateBytes),
		OnHeld: func(vdisk.Epoch) { events <- struct{}{} }, OnDeposed: func(vdisk.Epoch) {},
	})
	require.NoError(m.T, err)
	require.NoError(m.T, attachment.ImportPreviousStates(grant))
	attachment.Register(func(client.Registration, error) { events <- struct{}{} })
	m.WaitForSignal("the grant is registered", events)
	session, err := attachment.Start(vdisk.StartRecovery, func([]*vdisk.Request) { events <- struct{}{} })
	require.NoError(m.T, err)
	session.EndReplay()
	m.WaitForSignal("the disk is held", events)
	for _, request := range requests {
		session.Submit([]*vdisk.Request{request})
		m.WaitForSignal("the request has completed", events)
		require.NoError(m.T, request.Err)
	}
	attachment.Settle(func() { events <- struct{}{} })
	m.WaitForSignal("the writes are settled", events)
	session.Stop()
	_, err = m.Operator.ReleaseDisk(m.T.Context(), &apiv1.ReleaseDiskRequest{DiskId: grant.Disk.Id, GrantNumber: grant.GrantNumber, StoreState: attachment.ExportState()})
	require.NoError(m.T, err)
}

// changeDisk grows, writes and trims the disk, and replaces its snapshot.
func (m *chainModel) changeDisk(step int) *modelSnapshot {
	if m.random.IntN(5) == 0 {
		m.current.sizeBytes += (1 + m.random.Int64N(1<<14)) * vdisk.BlockBytes
		m.RunCommand("disk", "resize", m.disk, fmt.Sprintf("--size=%dKiB", m.current.sizeBytes>>10))
	}
	var requests []*vdisk.Request
	diskBlockCount := m.current.sizeBytes / vdisk.BlockBytes
	for range m.random.IntN(6) {
		firstBlock, maxCount, isTrim := m.random.Int64N(diskBlockCount), int64(64), m.random.IntN(3) == 0
		if len(m.writtenBlocks) > 0 && m.random.IntN(2) == 0 {
			firstBlock = m.writtenBlocks[m.random.IntN(len(m.writtenBlocks))]
		}
		if isTrim && m.random.IntN(2) == 0 {
			firstBlock, maxCount = firstBlock/2, diskBlockCount
		}
		endBlock := min(firstBlock+1+m.random.Int64N(maxCount), diskBlockCount)
		if isTrim {
			for block := firstBlock; block < endBlock; block += vdisk.MaxZeroBlocks {
				requests = append(requests, &vdisk.Request{Operation: vdisk.OperationZero, FirstBlock: uint64(block), BlockCount: uint32(min(endBlock-block, vdisk.MaxZeroBlocks))})
			}
			for block := firstBlock; block < endBlock; block++ {
				delete(m.current.blocks, block)
			}
			continue
		}
		data := buffer.Get(int(endBlock-firstBlock) * vdisk.BlockBytes)
		for block := firstBlock; block < endBlock; block++ {
			// One block in four is zero.
			contents := bytes.Repeat([]byte{byte(m.random.IntN(4)) * byte(step+1)}, vdisk.BlockBytes)
			copy(data.Bytes[(block-firstBlock)*vdisk.BlockBytes:], contents)
			m.current.blocks[block], m.writtenBlocks = contents, append(m.writtenBlocks, block)
		}
		requests = append(requests, &vdisk.Request{Operation: vdisk.OperationWrite, FirstBlock: uint64(firstBlock), BlockCount: uint32(endBlock - firstBlock), Data: data})
	}
	m.executeRequests(requests)
	if m.current.name != "" {
		m.RunCommand("snapshot", "delete", m.current.name)
	}
	m.current.name, m.current.writeCount = fmt.Sprint(m.disk, "-", step), len(m.writtenBlocks)
	m.RunCommand("snapshot", "create", m.current.name, "--disk", m.disk)
	snapshot := m.current
	snapshot.blocks = maps.Clone(snapshot.blocks)
	return &snapshot
}

// isChainIntact reports whether no file of the export or its bases has been replaced.
func (m *chainModel) isChainIntact(export *modelExport) bool {
	return export == nil || m.exports[export.path] == export && m.isChainIntact(export.base)
}

func (e *modelExport) listPaths() (paths []string) {
	for ; e != nil; e = e.base {
		paths = append(paths, e.path)
	}
	return paths
}

func (m *chainModel) moveFiles(path, sourceDirectory, targetDirectory string) {
	for _, name := range image.ListBackupFiles(filepath.Base(path)) {
		output, err := exec.Command("mv", filepath.Join(sourceDirectory, name), targetDirectory).CombinedOutput()
		require.NoError(m.T, err, "%s", output)
	}
}

func (m *chainModel) returnArchivedFiles() {
	for _, path := range m.archivedPaths {
		m.moveFiles(path, m.archiveDirectory, m.directory)
	}
	m.archivedPaths = nil
}

// fillFileSystem leaves up to 1 MiB free, and returns the function that undoes it.
func (m *chainModel) fillFileSystem() (undo func()) {
	var usage unix.Statfs_t
	require.NoError(m.T, unix.Statfs(m.directory, &usage))
	filler, err := os.Create(filepath.Join(m.directory, "filler"))
	require.NoError(m.T, err)
	defer filler.Close()
	require.NoError(m.T, unix.Fallocate(int(filler.Fd()), 0, 0, (int64(usage.Bavail)-m.random.Int64N(1<<m.random.IntN(9)))*usage.Bsize))
	return func() { require.NoError(m.T, os.Remove(filler.Name())) }
}

// runUntilEvent kills command at the first inotify event of mask in the directory.
func (m *chainModel) runUntilEvent(command *exec.Cmd, mask uint32) error {
	descriptor, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	require.NoError(m.T, err)
	events := os.NewFile(uintptr(descriptor), "inotify")
	defer events.Close()
	_, err = unix.InotifyAddWatch(descriptor, m.directory, mask)
	require.NoError(m.T, err)
	require.NoError(m.T, command.Start())
	go func() {
		if _, err := events.Read(make([]byte, 4096)); err == nil {
			_ = command.Process.Kill()
		}
	}()
	return command.Wait()
}

// exportSnapshot runs one export, which may get a fault, and checks its result.
func (m *chainModel) exportSnapshot(snapshot *modelSnapshot) {
	paths := slices.Sorted(maps.Keys(m.exports))
	export := &modelExport{path: filepath.Join(m.directory, snapshot.name), snapshot: snapshot}
	if len(paths) > 0 && m.random.IntN(3) == 0 {
		export.path = paths[m.random.IntN(len(paths))]
	}
	arguments := []string{"disk", "export", m.disk, export.path, "--snapshot", snapshot.name, "--overwrite"}
	if choice := m.random.IntN(6); len(paths) > 0 && choice > 0 {
		if export.base = m.exports[m.latest.path]; choice == 1 {
			export.base = m.exports[paths[m.random.IntN(len(paths))]]
		}
		arguments = append(arguments, "--since", export.base.path)
	}
	basePaths := export.base.listPaths()
	isValid := m.isChainIntact(export.base) && !slices.Contains(basePaths, export.path)
	var output bytes.Buffer
	command := m.NewCommand(m.T.Context(), arguments...)
	command.Stdout, command.Stderr = &output, &output
	var err error
	fault := []string{"none", "none", "none", "missing file", "full file system", "kill"}[m.random.IntN(6)]
	switch fault {
	case "missing file":
		if isValid && len(basePaths) > 0 {
			index := m.random.IntN(len(basePaths))
			m.archivedPaths, isValid = basePaths[index:][:1], index > 0
			m.moveFiles(basePaths[index], m.directory, m.archiveDirectory)
			m.requireFailure("is not the export of a snapshot", "disk", "restore", "refused", export.base.path)
		}
		err = command.Run()
		m.returnArchivedFiles()
	case "full file system":
		undo := m.fillFileSystem()
		err = command.Run()
		undo()
	case "kill":
		err = m.runUntilEvent(command, []uint32{unix.IN_MODIFY, unix.IN_CREATE, unix.IN_MOVED_TO}[m.random.IntN(3)])
	default:
		err = command.Run()
	}
	m.T.Logf("%v with fault %q: %v %s", arguments, fault, err, &output)
	require.False(m.T, err == nil && !isValid, "the export builds on a broken chain")
	require.False(m.T, err != nil && isValid && fault != "kill" && fault != "full file system", "the export has failed without a fault")
	// A killed command may have completed.
	if loaded, loadErr := image.LoadBackup(export.path); err == nil || fault == "kill" && loadErr == nil && loaded.SnapshotName == snapshot.name {
		m.exports[export.path], m.latest = export, export
		m.checkOverlaySize(export)
	}
	if current := m.exports[export.path]; current != nil {
		m.checkRestore(current)
	} else {
		require.NoFileExists(m.T, export.path)
	}
	// Its manifest may have a hidden name, so the manual asks for this before the files are moved.
	if err != nil && m.exports[export.path] == export {
		m.RunCommand(arguments...)
	}
}

// checkOverlaySize allows the blocks that were written since the base, a table for each region that has ever had data, and the fixed clusters.
func (m *chainModel) checkOverlaySize(export *modelExport) {
	if export.base == nil {
		return
	}
	tables := map[int64]bool{}
	for _, block := range m.writtenBlocks {
		tables[block*vdisk.BlockBytes/overlayTableBytes] = true
	}
	const fixedClusterCount = 8
	info, err := os.Stat(export.path)
	require.NoError(m.T, err)
	require.LessOrEqual(m.T, info.Size(), int64(export.snapshot.writeCount-export.base.snapshot.writeCount+len(tables)+fixedClusterCount)*vdisk.BlockBytes)
}

// requireRawImage reads only the data of the sparse file at path, and the blocks that snapshot has.
func (m *chainModel) requireRawImage(path string, snapshot *modelSnapshot) {
	file, err := os.Open(path)
	require.NoError(m.T, err)
	defer file.Close()
	sizeBytes, err := file.Seek(0, io.SeekEnd)
	require.NoError(m.T, err)
	require.Equal(m.T, snapshot.sizeBytes, sizeBytes)
	blocks := slices.Collect(maps.Keys(snapshot.blocks))
	for offset, err := file.Seek(0, unix.SEEK_DATA); err == nil; offset, err = file.Seek(offset+vdisk.BlockBytes, unix.SEEK_DATA) {
		blocks = append(blocks, offset/vdisk.BlockBytes)
	}
	actual, expected := make([]byte, vdisk.BlockBytes), make([]byte, vdisk.BlockBytes)
	for _, block := range blocks {
		_, err := file.ReadAt(actual, block*vdisk.BlockBytes)
		require.NoError(m.T, err)
		clear(expected)
		copy(expected, snapshot.blocks[block])
		require.True(m.T, bytes.Equal(expected, actual), "block %d of %s is not that of %s", block, path, snapshot.name)
	}
}

func (m *chainModel) checkRestore(export *modelExport) {
	m.restoreCount++
	name, rawPath := fmt.Sprint(m.disk, "-restored-", m.restoreCount), filepath.Join(m.archiveDirectory, "raw")
	if !m.isChainIntact(export) {
		m.requireFailure("is not the export on which", "disk", "restore", name, export.path)
		return
	}
	m.RunCommand("disk", "restore", name, export.path)
	m.RunCommand("snapshot", "create", name, "--disk", name)
	m.RunCommand("disk", "export", name, rawPath, "--snapshot", name, "--overwrite")
	m.requireRawImage(rawPath, export.snapshot)
	commands := [][]string{{"convert", "-f", "raw", "-O", "raw", export.path, rawPath}}
	if export.base != nil {
		commands = [][]string{{"check", "-f", "qcow2", export.path}, {"convert", "-f", "qcow2", "-O", "raw", export.path, rawPath}}
	}
	for _, arguments := range commands {
		output, err := exec.Command("qemu-img", arguments...).CombinedOutput()
		require.NoError(m.T, err, "%s", output)
	}
	m.requireRawImage(rawPath, export.snapshot)
}

func TestRandomExportChainsRestoreTheirSnapshots(t *testing.T) {
	if _, err := exec.LookPath("qemu-img"); err != nil {
		t.Skip("the test needs qemu-img")
	}
	t.Parallel()
	for seed := *soakSeed; seed < *soakSeed+*chainSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &chainModel{
				testCluster: startCluster(t, clusterOptions{}), random: rand.New(rand.NewPCG(seed, 0)),
				directory: t.TempDir(), archiveDirectory: t.TempDir(), disk: "data", exports: map[string]*modelExport{},
			}
			mountFileSystem(t, "tmpfs", m.directory, 0, fmt.Sprint("size=", chainDirectoryBytes))
			m.current = modelSnapshot{sizeBytes: (1 + m.random.Int64N(1<<(8+m.random.IntN(11)))) * vdisk.BlockBytes, blocks: map[int64][]byte{}}
			_, err := m.Operator.CreateDisk(t.Context(), &apiv1.CreateDiskRequest{Name: m.disk, SizeBytes: uint64(m.current.sizeBytes)})
			require.NoError(t, err)
			for step := range chainStepCount {
				m.exportSnapshot(m.changeDisk(step))
			}
			for _, path := range slices.Sorted(maps.Keys(m.exports)) {
				m.checkRestore(m.exports[path])
			}
		})
	}
}
