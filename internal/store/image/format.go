package image

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"regexp"
)

const (
	// headerBytes covers every signature, and the part of a VMDK descriptor that QEMU reads.
	headerBytes = 16 << 10
	sectorBytes = 512

	vhdSignature = "conectix"
	// By default, QEMU before 10.0 rounds the size of most VHDs down to whole cylinders.
	vhdOpenOptions = ",force_size_calc=current_size"
)

// format is a file format other than raw.
type format struct {
	// name is qemu-img's, if it can read the format.
	name string
	// signature is at offset in the file or, with isInLastSector, in its last sector.
	signature      string
	offset         int
	isInLastSector bool
	// matchHeader, if not nil, must accept the file too, because signature alone would match raw images.
	matchHeader func(header []byte) bool
	// checkHeader, if not nil, refuses a file that cannot be converted by itself. It
	// runs before qemu-img, which opens any file or URL that a header names.
	checkHeader func(header []byte) error
	// checkTables, if not nil, refuses a truncated file that qemu-img accepts.
	checkTables func(file *Source, header []byte) error
	// checkLeaks is not nil if leaked clusters are the only sign of zeroed table entries. report is that of `qemu-img check`.
	checkLeaks func(file *Source, header, report []byte) error
	// openOptions are appended to qemu-img's --image-opts.
	openOptions string
}

var (
	errBackingFile = errors.New("it has a backing file, which an import never opens; merge the two with 'qemu-img convert -O raw'")
	errOtherFiles  = errors.New("its data is in several files, and an import opens only one; merge them with 'qemu-img convert -O raw'")
	errDMGSegment  = errors.New("it is one of several segments, and an import opens only one file; merge them with 'hdiutil convert'")
	errEncrypted   = errors.New("it is encrypted; decrypt it with 'qemu-img convert -O raw'")
	errCompressed  = errors.New("it is compressed; decompress it first")
	errArchive     = errors.New("it is an archive; extract the disk image first")
)

var formats = []format{
	{name: "qcow", signature: "QFI\xfb\x00\x00\x00\x01", checkHeader: checkQCOWHeader, checkTables: checkQCOWTables},
	{name: "qcow2", signature: "QFI\xfb", checkHeader: checkQCOWHeader, checkTables: checkQCOW2Tables, checkLeaks: checkQCOW2Leaks},
	{name: "qed", signature: "QED\x00", checkHeader: checkQEDHeader, checkTables: checkQEDTables, checkLeaks: refuseLeaks},
	{name: "vmdk", signature: "KDMV", checkHeader: checkVMDKHeader},
	{name: "vmdk", signature: "# Disk DescriptorFile", checkHeader: refuseWith(errOtherFiles)},
	{name: "vmdk", signature: "# Disk DescriptorFile", offset: len("\ufeff"), checkHeader: refuseWith(errOtherFiles)},
	{name: "vmdk", matchHeader: vmdkDescriptorPattern.Match, checkHeader: refuseWith(errOtherFiles)},
	{name: "vmdk", signature: "COWD", checkHeader: refuseWith(errBackingFile)},
	{name: "vmdk", signature: "\xbe\xba\xfe\xca\x00\x00\x00\x00", checkHeader: refuseWith(errBackingFile)},
	{name: "vpc", signature: vhdSignature, checkHeader: checkVHDFooter, checkTables: checkDynamicVHDEnd, openOptions: vhdOpenOptions},
	// qemu-img refuses the differencing images of these formats by itself.
	{name: "vhdx", signature: "vhdxfile", checkTables: checkVHDXEnd},
	{name: "vdi", signature: "\x7f\x10\xda\xbe", offset: 64, checkTables: checkVDITable},
	{name: "parallels", signature: "WithoutFreeSpace", checkTables: checkParallelsTable},
	{name: "parallels", signature: "WithouFreSpacExt", checkTables: checkParallelsTable},
	{name: "bochs", signature: "Bochs Virtual HD Image", checkTables: checkBochsTable},
	{name: "cloop", signature: "#!/bin/sh\n#V2.0 Format\n"},
	// A DMG begins with its first chunk, which can have any of the signatures below.
	{name: "dmg", signature: "koly\x00\x00\x00\x04", isInLastSector: true, checkHeader: checkDMGTrailer},

	{name: "gzip", signature: "\x1f\x8b\x08", checkHeader: refuseWith(errCompressed)},
	{name: "compress", signature: "\x1f\x9d\x90", checkHeader: refuseWith(errCompressed)},
	{name: "xz", signature: "\xfd7zXZ\x00", checkHeader: refuseWith(errCompressed)},
	{name: "lzma", matchHeader: matchLZMAHeader, checkHeader: refuseWith(errCompressed)},
	{name: "zstd", signature: "\x28\xb5\x2f\xfd", checkHeader: refuseWith(errCompressed)},
	{name: "zstd", signature: "\x50\x2a\x4d\x18", checkHeader: refuseWith(errCompressed)},
	{name: "bzip2", signature: "1AY&SY", offset: 4, checkHeader: refuseWith(errCompressed)},
	{name: "lz4", signature: "\x04\x22\x4d\x18", checkHeader: refuseWith(errCompressed)},
	{name: "lzip", signature: "LZIP", checkHeader: refuseWith(errCompressed)},
	{name: "lzop", signature: "\x89LZO\x00", checkHeader: refuseWith(errCompressed)},
	{name: "Android sparse", signature: "\x3a\xff\x26\xed", checkHeader: refuseWith(errCompressed)},
	{name: "tar", signature: "ustar", offset: 257, checkHeader: refuseWith(errArchive)},
	{name: "cpio", signature: "07070", checkHeader: refuseWith(errArchive)},
	{name: "zip", signature: "PK\x03\x04", checkHeader: refuseWith(errArchive)},
	{name: "7z", signature: "7z\xbc\xaf\x27\x1c", checkHeader: refuseWith(errArchive)},
	{name: "rar", signature: "Rar!\x1a\x07", checkHeader: refuseWith(errArchive)},
	{name: "vma", signature: "VMA\x00", checkHeader: refuseWith(errArchive)},
	{name: "ewf", signature: "EVF\x09\x0d\x0a", checkHeader: refuseWith(errArchive)},
	{name: "wim", signature: "MSWIM\x00", checkHeader: refuseWith(errArchive)},
	{name: "partclone", signature: "partclone-image", checkHeader: refuseWith(errArchive)},

	{name: "vpc", signature: vhdSignature, isInLastSector: true, checkHeader: checkVHDFooter, checkTables: checkFixedVHDSize, openOptions: vhdOpenOptions},
}

// detectFormat returns a file's format, whose name is empty for a raw image,
// and an error if the file cannot be converted.
func detectFormat(header, lastSector []byte) (format, error) {
	for _, candidate := range formats {
		contents := header
		if candidate.isInLastSector {
			contents = lastSector
		}
		if !bytes.HasPrefix(contents[candidate.offset:], []byte(candidate.signature)) || candidate.matchHeader != nil && !candidate.matchHeader(contents) {
			continue
		}
		if candidate.checkHeader == nil {
			return candidate, nil
		}
		return candidate, candidate.checkHeader(contents)
	}
	return format{}, nil
}

func refuseWith(err error) func([]byte) error { return func([]byte) error { return err } }

// matchLZMAHeader reports whether the fields have values that an encoder writes. The format has no magic number.
func matchLZMAHeader(header []byte) bool {
	const minDictionaryBytes, maxSizeBytes, unknownSize = 4 << 10, 1 << 48, math.MaxUint64
	dictionaryBytes, sizeBytes, firstStreamByte := binary.LittleEndian.Uint32(header[1:]), binary.LittleEndian.Uint64(header[5:]), header[13]
	// xz rounds dictionaryBytes to 1 or 3 times a power of two, and the LZMA SDK also to whole MiB.
	isRounded := dictionaryBytes>>bits.TrailingZeros32(dictionaryBytes) <= 3 || dictionaryBytes%(1<<20) == 0
	// With a known size, the fields also match sparse raw data, so the first byte must have the default lc, lp and pb.
	const defaultProperties, maxProperties = 0x5d, 224
	return dictionaryBytes >= minDictionaryBytes && isRounded && firstStreamByte == 0 &&
		(sizeBytes == unknownSize && header[0] <= maxProperties || sizeBytes > 0 && sizeBytes < maxSizeBytes && header[0] == defaultProperties)
}

func checkQCOWHeader(header []byte) error {
	const externalDataFeature = 1 << 2
	version, encryptionOffset := binary.BigEndian.Uint32(header[4:]), 32
	if version == 1 {
		encryptionOffset = 36
	}
	switch backingNameOffset, incompatibleFeatures := binary.BigEndian.Uint64(header[8:]), binary.BigEndian.Uint64(header[72:]); {
	case backingNameOffset != 0:
		return errBackingFile
	case version >= 3 && incompatibleFeatures&externalDataFeature != 0:
		return errOtherFiles
	case binary.BigEndian.Uint32(header[encryptionOffset:]) != 0:
		return errEncrypted
	}
	return nil
}

func checkQEDHeader(header []byte) error {
	const backingFileFeature = 1 << 0
	if features := binary.LittleEndian.Uint64(header[16:]); features&backingFileFeature != 0 {
		return errBackingFile
	}
	return nil
}

// vmdkDescriptorPattern matches a file that has only comments, blank lines and assignments before createType.
var vmdkDescriptorPattern = regexp.MustCompile(`(?i)\A\x{feff}?(\s*(#|[\w.]+[ \t]*=)[^\x00\n]*\n)*\s*createType\s*=\s*"`)

var singleFileVMDKPattern = regexp.MustCompile(`(?i)createType\s*=\s*"(monolithicSparse|streamOptimized)"`)

// parentUUIDPattern does not match the null UUID of a base image.
var parentUUIDPattern = regexp.MustCompile(`(?im)^ddb\.uuid\.parent\s*=\s*"[0-]*[1-9a-f]`)

func checkVMDKHeader(header []byte) error {
	switch capacitySectors := binary.LittleEndian.Uint64(header[12:]); {
	case bytes.Contains(header, []byte("parentFileNameHint")):
		return errBackingFile
	case parentUUIDPattern.Match(header):
		return errors.New("it is a differencing image of VirtualBox, and an import never opens its parent; merge them with 'VBoxManage clonemedium'")
	// Without a capacity, QEMU opens the extents that the descriptor names.
	case capacitySectors == 0 || !singleFileVMDKPattern.Match(header):
		return errOtherFiles
	}
	return nil
}

// checkVHDFooter refuses a differencing image, whose missing parts qemu-img would read as zeros.
func checkVHDFooter(footer []byte) error {
	const differencingType = 4
	if diskType := binary.BigEndian.Uint32(footer[60:]); diskType == differencingType {
		return errBackingFile
	}
	return nil
}

// checkDMGTrailer refuses a segmented image, for whose other segments qemu-img would return wrong data.
func checkDMGTrailer(trailer []byte) error {
	if segmentCount := binary.BigEndian.Uint32(trailer[60:]); segmentCount > 1 {
		return errDMGSegment
	}
	return nil
}
