package image

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/platform/buffer"
)

// createPartitionedImage writes a raw image with incompressible, compressible and zero ranges.
func createPartitionedImage(t *testing.T) (path string, contents []byte) {
	contents = make([]byte, 6<<20)
	random := rand.NewChaCha8([32]byte{})
	_, _ = random.Read(contents[4096 : 200<<10])
	_, _ = random.Read(contents[len(contents)-200<<10:])
	for index := len(contents) - 100<<10; index < len(contents); index++ {
		contents[index] &= 7
	}
	copy(contents[sectorBytes:], gptSignature)
	binary.LittleEndian.PutUint64(contents[sectorBytes+32:], uint64(len(contents)/sectorBytes-1))
	path = filepath.Join(t.TempDir(), "disk.raw")
	writeFile(t, path, contents)
	return path, contents
}

func TestEveryCutIsRefusedOrLosesNothing(t *testing.T) {
	rawPath, expected := createPartitionedImage(t)
	for _, options := range []string{
		"raw", "qcow", "qcow2", "qcow2 -c", "qcow2 -c -o compression_type=zstd", "qcow2 -o cluster_size=2M", "qcow2 -o cluster_size=4096",
		"qcow2 -o extended_l2=on", "qcow2 -o preallocation=metadata", "qed", "vdi", "vhdx -o block_size=1M", "parallels", "vmdk",
		"vmdk -o subformat=streamOptimized", "vpc -o force_size=on", "vpc -o force_size=on,subformat=fixed",
	} {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "image")
			runQEMUImage(t, "convert -f raw -O "+options+" "+rawPath+" "+path)
			info, err := os.Stat(path)
			require.NoError(t, err)
			fileBytes := info.Size()
			actual, err := readSource(t, path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "the intact image differs")
			// A shorter file has no partition table, or not even a signature.
			minimumBytes := int64(68)
			if options == "raw" || strings.HasSuffix(options, "fixed") {
				minimumBytes = 2 * sectorBytes
			}
			// The steps grow from the end of the file, and shrink towards its header.
			for length, step := fileBytes-1, int64(1); length >= minimumBytes; length -= min(step, length/3) {
				step = min(2*step+1, fileBytes/16)
				require.NoError(t, os.Truncate(path, length))
				if actual, err := readSource(t, path); err == nil {
					// A cut footer is imported as padding.
					require.True(t, bytes.HasPrefix(actual, expected), "%d of %d bytes were accepted", length, fileBytes)
				}
			}
		})
	}
}

func TestQCOW2FileMayEndInsideItsLastCluster(t *testing.T) {
	for options, command := range map[string]string{"extended_l2=on": "write -P 7 0 4k", "compression_type=zstd": "write -c -P 7 0 64k"} {
		path := filepath.Join(t.TempDir(), "image")
		runQEMUImage(t, "create -f qcow2 -o "+options+" "+path+" 1M")
		output, err := exec.CommandContext(t.Context(), "qemu-io", "-c", command, path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		actual, err := readSource(t, path)
		require.NoError(t, err, options)
		require.Equal(t, bytes.Repeat([]byte{7}, 4096), actual[:4096])

		info, err := os.Stat(path)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(path, info.Size()-1))
		_, err = readSource(t, path)
		require.ErrorContains(t, err, "truncated", options)
	}
}

func TestVHDHasTheSizeOfItsFooter(t *testing.T) {
	rawPath, expected := createPartitionedImage(t)
	for _, subformat := range []string{"fixed", "dynamic"} {
		path := filepath.Join(t.TempDir(), "image")
		runQEMUImage(t, "convert -f raw -O vpc -o force_size=on,subformat="+subformat+" "+rawPath+" "+path)
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		footer := contents[len(contents)-sectorBytes:]
		copy(footer[28:], "vbox")
		copy(footer[56:], "\x00\xb4\x04\x11") // 180 cylinders of 4 heads and 17 sectors are 24 KiB too few.
		clear(footer[64:68])
		var sum uint32
		for _, value := range footer {
			sum += uint32(value)
		}
		binary.BigEndian.PutUint32(footer[64:], ^sum)
		if subformat == "dynamic" {
			copy(contents, footer)
		}
		writeFile(t, path, contents)
		actual, err := readSource(t, path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "%s: %d of %d bytes", subformat, len(actual), len(expected))
	}
}

func TestTruncatedRawImagesAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	contents := make([]byte, 1<<20)
	writeFile(t, "fixed.VHD", contents)
	requireRefusal(t, "fixed.VHD", "truncated")

	copy(contents[mbrSignatureOffset:], mbrSignature)
	contents[mbrEntriesOffset+4] = 0x83
	binary.LittleEndian.PutUint32(contents[mbrEntriesOffset+8:], 1)
	binary.LittleEndian.PutUint32(contents[mbrEntriesOffset+12:], 2048)
	writeFile(t, "disk.raw", contents)
	requireRefusal(t, "disk.raw", "partition table covers 2049 sectors")

	copy(contents[mbrEntriesOffset:], "Press Ctrl+Alt+Del to restart")
	writeFile(t, "disk.raw", contents)
	_, err := readSource(t, "disk.raw")
	require.NoError(t, err, "the boot code of a file system is no partition table")
}

func TestChangedSourceIsDetected(t *testing.T) {
	path, _ := createPartitionedImage(t)
	check := func(t *testing.T, path string) {
		require.NoError(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		source, err := OpenSource(t.Context(), path, nil)
		require.NoError(t, err)
		defer source.File.Close()
		require.NoError(t, source.CheckUnchanged(t.Context()))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte(t.Name()), 3<<20)
		require.NoError(t, err)
		require.ErrorIs(t, source.CheckUnchanged(t.Context()), errSourceChanged)
	}
	t.Run("file", func(t *testing.T) { check(t, path) })
	t.Run("mapped file", func(t *testing.T) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		defer file.Close()
		mapping, err := syscall.Mmap(int(file.Fd()), 0, 4<<20, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
		require.NoError(t, err)
		defer func() { require.NoError(t, syscall.Munmap(mapping)) }()
		mapping[2<<20]++
		source, err := OpenSource(t.Context(), path, nil)
		require.NoError(t, err)
		defer source.File.Close()
		mapping[2<<20]++
		require.ErrorIs(t, source.CheckUnchanged(t.Context()), errSourceChanged)
	})
	t.Run("block device", func(t *testing.T) {
		device := attachLoopDevice(t, path)
		check(t, device)

		// Like a write to a partition, one to the backing file leaves the device's page cache stale while the device is open.
		source, err := OpenSource(t.Context(), device, nil)
		require.NoError(t, err)
		defer source.File.Close()
		backingFile, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		defer backingFile.Close()
		const offset, expected = 4 << 20, "uncached"
		// The kernel cannot drop a mapped page.
		mapping, err := syscall.Mmap(int(source.File.Fd()), offset, blockBytes, syscall.PROT_READ, syscall.MAP_SHARED|syscall.MAP_POPULATE)
		require.NoError(t, err)
		defer func() { require.NoError(t, syscall.Munmap(mapping)) }()
		_, err = backingFile.WriteAt([]byte(expected), offset)
		require.NoError(t, err)
		require.ErrorIs(t, source.CheckUnchanged(t.Context()), errSourceChanged)

		reopened, err := OpenSource(t.Context(), device, nil)
		require.NoError(t, err)
		defer reopened.File.Close()
		block := buffer.Get(blockBytes)
		defer block.Release()
		_, err = reopened.File.ReadAt(block.Bytes, offset)
		require.NoError(t, err)
		require.Equal(t, expected, string(block.Bytes[:len(expected)]))
		require.NoError(t, reopened.CheckUnchanged(t.Context()))
	})
}

func attachLoopDevice(t *testing.T, path string) string {
	output, err := exec.CommandContext(t.Context(), "losetup", "--find", "--show", path).Output()
	if err != nil {
		t.Skipf("no loop device: %v", err)
	}
	device := strings.TrimSpace(string(output))
	t.Cleanup(func() { require.NoError(t, exec.Command("losetup", "--detach", device).Run()) })
	return device
}

func TestConversionOfABlockDeviceUsesNoStalePage(t *testing.T) {
	t.Chdir(t.TempDir())
	previous, expected := bytes.Repeat([]byte("previous"), 1<<19), []byte("uncached")
	writeFile(t, "disk.raw", previous)
	runQEMUImage(t, "convert -f raw -O qcow2 disk.raw disk.qcow2")
	device, err := os.Open(attachLoopDevice(t, "disk.qcow2"))
	require.NoError(t, err)
	defer device.Close()
	const offset = 2 << 20
	mapping, err := syscall.Mmap(int(device.Fd()), offset, blockBytes, syscall.PROT_READ, syscall.MAP_SHARED|syscall.MAP_POPULATE)
	require.NoError(t, err)
	backingFile, err := os.OpenFile("disk.qcow2", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer backingFile.Close()
	_, err = backingFile.WriteAt(expected, offset)
	require.NoError(t, err)
	tryConversion := func() bool {
		actual, err := readSource(t, device.Name())
		require.True(t, errors.Is(err, errSourceChanged) || err == nil && bytes.Contains(actual, expected), "error %v", err)
		return err == nil
	}
	tryConversion()
	require.NoError(t, syscall.Munmap(mapping))
	// The kernel does not drop a page that it is migrating or reclaiming at that moment.
	for deadline := time.Now().Add(time.Minute); !tryConversion(); {
		require.Less(t, time.Now(), deadline, "the stale page is never dropped")
	}
}
