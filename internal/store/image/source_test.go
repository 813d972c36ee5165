package image

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/knownissue"
)

// createRawImage writes disk.raw in a new working directory, and returns its contents.
func createRawImage(t *testing.T) []byte {
	t.Chdir(t.TempDir())
	contents := make([]byte, 16<<20)
	random := rand.NewChaCha8([32]byte{})
	_, _ = random.Read(contents[:300<<10])
	_, _ = random.Read(contents[13<<20:])
	writeFile(t, "disk.raw", contents)
	return contents
}

func writeFile(t *testing.T, path string, contents []byte) {
	require.NoError(t, os.WriteFile(path, contents, 0o600))
}

func patchFile(t *testing.T, path string, offset int, replacement string) {
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(contents[offset:], replacement)
	writeFile(t, path, contents)
}

func runQEMUImage(t *testing.T, arguments string) {
	if _, err := exec.LookPath("qemu-img"); err != nil {
		t.Skip(err)
	}
	output, err := exec.CommandContext(t.Context(), "qemu-img", strings.Fields(arguments)...).CombinedOutput()
	require.NoError(t, err, string(output))
}

func readSource(t *testing.T, path string) ([]byte, error) {
	source, err := OpenSource(t.Context(), path, func(string) {})
	if err != nil {
		return nil, err
	}
	defer source.File.Close()
	return io.ReadAll(io.NewSectionReader(source.File, 0, source.SizeBytes))
}

func requireRefusal(t *testing.T, path, cause string) {
	t.Helper()
	_, err := readSource(t, path)
	require.ErrorIs(t, err, ErrUnsuitable, path)
	require.ErrorContains(t, err, cause)
}

func TestImageFormatsAreConverted(t *testing.T) {
	expected := createRawImage(t)
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	for _, options := range []string{
		"raw", "qcow", "qcow2", "qcow2 -c", "qcow2 -o compat=0.10", "qed", "vdi", "vhdx", "parallels", "vmdk",
		"vmdk -o subformat=streamOptimized", "vpc -o force_size=on", "vpc -o force_size=on,subformat=fixed",
	} {
		runQEMUImage(t, "convert -f raw -O "+options+" disk.raw converted")
		const path = "-file:with,separators"
		require.NoError(t, os.Rename("converted", path))
		actual, err := readSource(t, path)
		require.NoError(t, err, options)
		require.True(t, bytes.Equal(expected, actual), "the contents of %s differ", options)
	}
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestExternalReferencesAreRefusedWithoutBeingOpened(t *testing.T) {
	createRawImage(t)
	runQEMUImage(t, "convert -O vmdk disk.raw base.vmdk")
	causes := map[string]string{}
	for _, image := range []struct{ path, options, cause string }{
		{"child.qcow2", "qcow2 -b disk.raw -F raw", "backing file"},
		{"child.qcow", "qcow -b disk.raw -F raw", "backing file"},
		{"child.qed", "qed -b disk.raw -F raw", "backing file"},
		{"child.vmdk", "vmdk -b base.vmdk -F vmdk", "backing file"},
		{"child.vhd", "vpc", "backing file"},
		{"external.qcow2", "qcow2 -o data_file=data", "several files"},
		{"descriptor.vmdk", "vmdk -o subformat=monolithicFlat", "several files"},
		{"split.vmdk", "vmdk -o subformat=twoGbMaxExtentSparse", "several files"},
		{"no-capacity.vmdk", "vmdk", "several files"},
		{"encrypted.qcow2", "qcow2", "encrypted"},
	} {
		runQEMUImage(t, "create -f "+image.options+" "+image.path+" 16M")
		causes[image.path] = image.cause
	}
	causes["split-s001.vmdk"] = "several files"
	patchFile(t, "child.vhd", 63, "\x04")
	patchFile(t, "no-capacity.vmdk", 12, string(make([]byte, 8)))
	patchFile(t, "encrypted.qcow2", 35, "\x02")
	// An open of one of these FIFOs would block.
	for _, path := range []string{"disk.raw", "base.vmdk", "data", "descriptor-flat.vmdk"} {
		require.NoError(t, os.Remove(path))
		require.NoError(t, unix.Mkfifo(path, 0o600))
	}
	for path, cause := range causes {
		requireRefusal(t, path, cause)
	}
}

func TestVMDKWithAParentUUIDIsRefused(t *testing.T) {
	createRawImage(t)
	runQEMUImage(t, "convert -O vmdk disk.raw disk.vmdk")
	contents, err := os.ReadFile("disk.vmdk")
	require.NoError(t, err)
	const descriptorOffset, uuid = 512, `"0f1c2d34-5a6b-4c7d-8e9f-0a1b2c3d4e5f"`
	endOffset := descriptorOffset + bytes.IndexByte(contents[descriptorOffset:], 0)
	patchFile(t, "disk.vmdk", endOffset, "ddb.uuid.parent=\"00000000-0000-0000-0000-000000000000\"\nddb.uuid.parentmodification="+uuid+"\n")
	_, err = readSource(t, "disk.vmdk")
	require.NoError(t, err)
	patchFile(t, "disk.vmdk", endOffset, "ddb.uuid.parent="+uuid)
	requireRefusal(t, "disk.vmdk", "differencing image of VirtualBox")
}

func TestDMGTrailerDecidesTheFormat(t *testing.T) {
	for _, firstChunk := range []string{"uncompressed", "BZh91AY&SY"} {
		for segmentCount, expectedErr := range []error{nil, nil, errDMGSegment} {
			header, trailer := make([]byte, headerBytes), make([]byte, sectorBytes)
			copy(header, firstChunk)
			copy(trailer, "koly\x00\x00\x00\x04")
			binary.BigEndian.PutUint32(trailer[60:], uint32(segmentCount))
			actual, err := detectFormat(header, trailer)
			require.Equal(t, "dmg", actual.name)
			require.ErrorIs(t, err, expectedErr, "%d segments", segmentCount)
		}
	}
}

func TestContainersAreRefused(t *testing.T) {
	contents := createRawImage(t)[:1<<20]
	var compressed, tarArchive, zipArchive bytes.Buffer
	gzipWriter, tarWriter, zipWriter := gzip.NewWriter(&compressed), tar.NewWriter(&tarArchive), zip.NewWriter(&zipArchive)
	require.NoError(t, tarWriter.WriteHeader(&tar.Header{Name: "disk.raw", Size: int64(len(contents))}))
	zipMember, err := zipWriter.Create("disk.raw")
	require.NoError(t, err)
	_, err = io.MultiWriter(gzipWriter, tarWriter, zipMember).Write(contents)
	require.NoError(t, err)
	for cause, container := range map[string][]byte{
		"gzip file cannot be imported: it is compressed": compressed.Bytes(),
		"xz file cannot be imported: it is compressed":   []byte("\xfd7zXZ\x00\x00\x04"),
		"tar file cannot be imported: it is an archive":  tarArchive.Bytes(),
		"zip file cannot be imported: it is an archive":  zipArchive.Bytes(),
	} {
		writeFile(t, "disk.raw", container)
		requireRefusal(t, "disk.raw", cause)
	}
}

func TestLZMAFilesOfEveryDictionarySizeAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, dictionaryBytes := range []uint32{4 << 10, 256 << 10, 1 << 20, 3 << 20, 8 << 20, 64 << 20, 3 << 29} {
		for _, sizeBytes := range []uint64{8 << 20, 1 << 40, 1<<64 - 1} {
			header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{0x5d}, dictionaryBytes), sizeBytes)
			writeFile(t, "disk", append(header, "\x00\x00\x6f\xfd"...))
			requireRefusal(t, "disk", "lzma file cannot be imported: it is compressed")
		}
	}
}

func TestLZMAFileWithCustomPropertiesIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	// The first byte encodes lc=0, lp=0 and pb=0.
	writeFile(t, "disk", []byte("\x00\x00\x00\x80\x00\xff\xff\xff\xff\xff\xff\xff\xff\x00\x00\x6f\xfd"))
	requireRefusal(t, "disk", "lzma file cannot be imported: it is compressed")
	// With a known size, only the name tells.
	writeFile(t, "disk.lzma", []byte("\x00\x00\x00\x80\x00\x00\x00\x80\x00\x00\x00\x00\x00\x00\x00\x6f\xfd"))
	requireRefusal(t, "disk.lzma", "lzma file cannot be imported: it is compressed")
}

func TestVMDKDescriptorsWithAnotherFirstLineAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, prefix := range []string{"", "\ufeff", "# Disk Descriptor File\n", "#Disk DescriptorFile\r\n \r\n", "\n# Disk DescriptorFile\n", "encoding=\"UTF-8\"\n"} {
		writeFile(t, "disk", []byte(prefix+"version=1\nCID=fffffffe\nparentCID=ffffffff\ncreateType=\"monolithicFlat\"\n\nRW 32768 FLAT \"disk-flat.vmdk\" 0\n"))
		requireRefusal(t, "disk", "several files")
	}
}

func TestRawImagesThatResembleOtherFormatsAreImported(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, prefix := range []string{
		"\x5d",
		"\x5d\x00\x00\x00\x04",
		"\x5d\x00\x00\x00\x04boot code",
		"\x00\x00\x00\x80\x00\x00\x00\x80",
		"\x00\x00\x00\x00\x00\xff\xff\xff\xff\xff\xff\xff\xff",
		"\x5d\x00\x00\x00\x00\x00\x00\x00\x01",
		"\x00\nversion=1\ncreateType=\"monolithicFlat\"\n",
		"# comment\x00\ncreateType=\"monolithicFlat\"\n",
		"# comment\nversion=1\n",
	} {
		expected := make([]byte, 1<<20)
		copy(expected, prefix)
		writeFile(t, "disk", expected)
		actual, err := readSource(t, "disk")
		require.NoError(t, err, "%q", prefix)
		require.True(t, bytes.Equal(expected, actual), "the contents after %q differ", prefix)
	}
}

// zeroSecondL2Entry makes the second cluster of the disk unallocated, and leaks its data.
func zeroSecondL2Entry(t *testing.T, path string) {
	const l1OffsetField, offsetMask = 40, 1<<56 - 1
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	entryOffset := binary.BigEndian.Uint64(contents[binary.BigEndian.Uint64(contents[l1OffsetField:]):])&offsetMask + qcow2EntryBytes
	require.NotZero(t, binary.BigEndian.Uint64(contents[entryOffset:]))
	patchFile(t, path, int(entryOffset), string(make([]byte, qcow2EntryBytes)))
}

func TestOnlyTheLeaksOfDroppedBitmapsAreAccepted(t *testing.T) {
	t.Chdir(t.TempDir())
	expected := bytes.Repeat([]byte{7}, 1<<20)
	writeFile(t, "disk.raw", expected)
	for _, clusterSize := range []string{"512", "64k"} {
		runQEMUImage(t, "create -f qcow2 -o cluster_size="+clusterSize+" disk.qcow2 1M")
		runQEMUImage(t, "bitmap --add disk.qcow2 first")
		runQEMUImage(t, "bitmap --add -g 512 disk.qcow2 second-bitmap")
		runQEMUImage(t, "convert -n -f raw -O qcow2 disk.raw disk.qcow2")
		runQEMUImage(t, "amend -o compat=0.10 disk.qcow2")
		require.EqualError(t, exec.Command("qemu-img", "check", "disk.qcow2").Run(), "exit status 3")
		contents, err := readSource(t, "disk.qcow2")
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, contents))

		intact, err := os.ReadFile("disk.qcow2")
		require.NoError(t, err)
		extensionOffset := bytes.Index(intact, binary.BigEndian.AppendUint32(nil, qcow2BitmapsExtension)) + 8
		directoryOffset := int(binary.BigEndian.Uint64(intact[extensionOffset+16:]))
		// These are the count of bitmaps, the directory's size and offset, and the first table's offset and size.
		for _, fieldOffset := range []int{extensionOffset, extensionOffset + 8, extensionOffset + 16, directoryOffset, directoryOffset + 8} {
			patchFile(t, "disk.qcow2", fieldOffset, "\xff\xff")
			_, err = readSource(t, "disk.qcow2")
			require.Error(t, err, fieldOffset)
			writeFile(t, "disk.qcow2", intact)
		}
		zeroSecondL2Entry(t, "disk.qcow2")
		requireRefusal(t, "disk.qcow2", "no table refers to")
	}
}

// QEMU removes the extension that names the dropped bitmaps when it opens the file for writing.
func TestAmendedImageIsImportedAfterAWrite(t *testing.T) {
	t.Chdir(t.TempDir())
	expected := bytes.Repeat([]byte{7}, 1<<20)
	writeFile(t, "disk.raw", expected)
	runQEMUImage(t, "create -f qcow2 disk.qcow2 1M")
	runQEMUImage(t, "bitmap --add disk.qcow2 first")
	runQEMUImage(t, "amend -o compat=0.10 disk.qcow2")
	runQEMUImage(t, "convert -n -f raw -O qcow2 disk.raw disk.qcow2")
	contents, err := readSource(t, "disk.qcow2")
	if err != nil {
		require.ErrorIs(t, err, errLeakedClusters)
	} else {
		require.True(t, bytes.Equal(expected, contents))
	}
	knownissue.ExpectFailure(t, "amended-qcow2-is-refused", err)
}

// A zeroed L1 table leaks every cluster of the disk.
func TestLeaksOfAFileWithoutBitmapsAreNotParsed(t *testing.T) {
	const leakCount = 1000
	t.Chdir(t.TempDir())
	runQEMUImage(t, "create -f qcow2 disk.qcow2 1M")
	header, err := os.ReadFile("disk.qcow2")
	require.NoError(t, err)
	file, err := os.Open("disk.qcow2")
	require.NoError(t, err)
	defer file.Close()
	source := &Source{File: file, SizeBytes: int64(len(header))}
	report := bytes.Repeat([]byte("Leaked cluster 5 refcount=1 reference=0\n"), leakCount)
	allocationCount := testing.AllocsPerRun(1, func() { err = checkQCOW2Leaks(source, header, report) })
	require.ErrorIs(t, err, errLeakedClusters)
	require.Less(t, allocationCount, float64(leakCount))
}

// A writer that dies between a cluster's data and its table entry leaves the same bytes as the loss of that entry.
func TestLeakOfACrashedWriterIsRefusedLikeAZeroedEntry(t *testing.T) {
	t.Chdir(t.TempDir())
	writeFile(t, "disk.raw", bytes.Repeat([]byte{7}, 128<<10))
	runQEMUImage(t, "convert -f raw -O qcow2 disk.raw disk.qcow2")
	zeroSecondL2Entry(t, "disk.qcow2")
	requireRefusal(t, "disk.qcow2", "no table refers to")
}

func TestTruncatedImagesAreRefused(t *testing.T) {
	createRawImage(t)
	for _, options := range []string{"qcow", "qcow2", "qcow2 -c", "qed", "vmdk", "vmdk -o subformat=streamOptimized", "vhdx", "vpc", "vdi", "parallels"} {
		runQEMUImage(t, "convert -f raw -O "+options+" disk.raw truncated")
		info, err := os.Stat("truncated")
		require.NoError(t, err)
		require.NoError(t, os.Truncate("truncated", info.Size()-2<<20))
		_, err = readSource(t, "truncated")
		require.ErrorContains(t, err, "convert this", options)
	}
}

func TestImagesWithZeroedTablesAreRefused(t *testing.T) {
	createRawImage(t)
	const l1OffsetField, offsetMask = 40, 1<<56 - 1
	for name, order := range map[string]binary.ByteOrder{"qcow2": binary.BigEndian, "qed": binary.LittleEndian} {
		runQEMUImage(t, "convert -f raw -O "+name+" disk.raw "+name)
		contents, err := os.ReadFile(name)
		require.NoError(t, err)
		l1Offset := order.Uint64(contents[l1OffsetField:])
		for _, tableOffset := range []uint64{order.Uint64(contents[l1Offset:]) & offsetMask, l1Offset} {
			writeFile(t, name, contents)
			patchFile(t, name, int(tableOffset), string(make([]byte, 512)))
			requireRefusal(t, name, "no table refers to")
		}
	}
}

func TestConversionWithoutQEMUImageNamesThePackage(t *testing.T) {
	createRawImage(t)
	runQEMUImage(t, "convert -O qcow2 disk.raw disk.qcow2")
	t.Setenv("PATH", "")
	_, err := readSource(t, "disk.qcow2")
	require.ErrorContains(t, err, "qemu-utils")
	_, err = readSource(t, "disk.raw")
	require.NoError(t, err)
}

func TestPartitionTablesForLargerSectorsAreRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	const startSector, superblockOffset = 256, 1024
	for name, test := range map[string]struct {
		fields    map[int]string
		isRefused bool
	}{
		"GPT for 512":     {map[int]string{512: gptSignature}, false},
		"GPT for both":    {map[int]string{512: gptSignature, 4096: gptSignature}, false},
		"GPT for 4096":    {map[int]string{4096: gptSignature}, true},
		"MBR for 512":     {map[int]string{startSector*512 + superblockOffset: "superblock", startSector * 4096: "data"}, false},
		"MBR for 4096":    {map[int]string{startSector*4096 + superblockOffset: "superblock"}, true},
		"MBR unformatted": {nil, false},
	} {
		contents := make([]byte, 16<<20)
		copy(contents[mbrSignatureOffset:], mbrSignature)
		binary.LittleEndian.PutUint32(contents[mbrEntriesOffset+8:], startSector)
		binary.LittleEndian.PutUint32(contents[mbrEntriesOffset+12:], 3000)
		for offset, text := range test.fields {
			copy(contents[offset:], text)
		}
		writeFile(t, name, contents)
		if test.isRefused {
			requireRefusal(t, name, "sector size of 4096 bytes")
		} else {
			_, err := readSource(t, name)
			require.NoError(t, err)
		}
	}
}

func TestZerosOutsideHolesAreCountedAsRecords(t *testing.T) {
	path := filepath.Join(t.TempDir(), "disk.raw")
	writeFile(t, path, bytes.Repeat(append([]byte{1}, make([]byte, chunkBytes-1)...), 3))
	source, err := OpenRawSource(t.Context(), path)
	require.NoError(t, err)
	defer source.File.Close()
	dataBytes, err := source.CountDataBytes(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 3*(blockBytes+vdisk.ZeroRecordBytes), dataBytes)
}
