package image

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/rpc/vdisk"
)

// ManifestSuffix turns the path of an exported snapshot into that of its Manifest.
const ManifestSuffix = ".json"

// ListBackupFiles returns the paths of the image and the manifest of the export at path.
func ListBackupFiles(path string) []string { return []string{path, path + ManifestSuffix} }

const manifestFormatVersion = 1

// Manifest describes an exported snapshot: a sparse raw image or, if it has a base, a qcow2 overlay.
type Manifest struct {
	FormatVersion int    `json:"format_version"`
	DiskID        string `json:"disk_id"`
	DiskName      string `json:"disk_name"`
	SnapshotName  string `json:"snapshot_name"`
	SizeBytes     int64  `json:"size_bytes"`
	Generation    uint64 `json:"generation"`
	Identity
	Base *Base `json:"base,omitempty"`
	// Chain and DataMap are absent from the manifests of release 0.4.0.
	Chain ChainExtent `json:"chain,omitzero"`
	// DataMap is the compressed dataMap of the snapshot.
	DataMap []byte `json:"data_map,omitempty"`
}

// ChainExtent measures an overlay together with its bases.
type ChainExtent struct {
	Length int `json:"length"`
	// PathBytes is the total length of the directories in the bases' paths.
	PathBytes int `json:"path_bytes"`
}

// Identity tells the exports of one disk apart.
type Identity struct {
	// Cuts has the epoch and the sequence number of the snapshot's cut in each segment.
	Cuts []string `json:"cuts"`
	// Checksum covers the blocks in the file, and not those of its base.
	Checksum string `json:"checksum"`
}

// Base is the export on which an overlay builds.
type Base struct {
	// Path is relative to the directory of the overlay.
	Path string `json:"path"`
	Identity
}

// Backup is an exported snapshot.
type Backup struct {
	Path string
	Manifest
	// base is set only for a new export.
	base *Backup
}

// blockChecksum is a sum of hashes, so that it does not depend on the order of the ranges.
type blockChecksum struct{ sum atomic.Uint64 }

func (c *blockChecksum) addRange(offset, length int64, data []byte) {
	var sum, hash uint64
	for start := int64(0); start < length; start += blockBytes {
		if data != nil {
			hash = xxhash.Sum64(data[start : start+blockBytes])
		}
		// This is the finalizer of SplitMix64.
		value := hash + uint64(offset+start+1)*0x9e3779b97f4a7c15
		value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
		value = (value ^ value>>27) * 0x94d049bb133111eb
		sum += value ^ value>>31
	}
	c.sum.Add(sum)
}

func (c *blockChecksum) String() string { return fmt.Sprintf("%016x", c.sum.Load()) }

const cutFormat = "%016x-%016x"

func parseCuts(texts []string) ([]vdisk.Version, error) {
	cuts := make([]vdisk.Version, len(texts))
	for index, text := range texts {
		if _, err := fmt.Sscanf(text, cutFormat, (*uint64)(&cuts[index].Epoch), &cuts[index].Sequence); err != nil {
			return nil, fmt.Errorf("cut %.40q is not two hexadecimal numbers", text)
		}
	}
	return cuts, nil
}

// LoadBackup reads only the manifest of the export at path.
func LoadBackup(path string) (*Backup, error) {
	text, err := atomicfile.ReadMember(ListBackupFiles(path), 1)
	if err != nil {
		return nil, fmt.Errorf("%s is not the export of a snapshot: %w", path, err)
	}
	b := &Backup{Path: path}
	switch err = json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &b.Manifest); {
	case err != nil:
	case b.FormatVersion != manifestFormatVersion:
		err = fmt.Errorf("format_version is %d, expected %d", b.FormatVersion, manifestFormatVersion)
	case b.SizeBytes <= 0 || b.SizeBytes%blockBytes != 0:
		err = fmt.Errorf("size_bytes is %d, expected a positive multiple of %d", b.SizeBytes, blockBytes)
	default:
		_, err = parseCuts(b.Cuts)
	}
	if err != nil {
		return nil, fmt.Errorf("%s%s: %w", path, ManifestSuffix, err)
	}
	return b, nil
}

// Export writes source to file, which is empty, and returns the contents of the manifest. It writes
// zeros for Progress.ListLostRanges, and then returns no manifest, so that nothing restores or builds on the file.
func (b *Backup) Export(source *Snapshot, file *os.File, progress *Progress) (manifest []byte, err error) {
	var checksum blockChecksum
	regions := newDataMap(b.SizeBytes)
	if source.listsLostBlocks = true; b.base == nil {
		err = exportRaw(source, file, &checksum, regions, progress)
	} else {
		err = b.exportOverlay(source, file, &checksum, regions, progress)
	}
	if err != nil || len(progress.ListLostRanges()) > 0 {
		return nil, err
	}
	b.FormatVersion, b.Checksum, b.DataMap = manifestFormatVersion, checksum.String(), regions.encode()
	for _, cut := range source.cuts {
		b.Cuts = append(b.Cuts, fmt.Sprintf(cutFormat, uint64(cut.Epoch), cut.Sequence))
	}
	manifest, err = json.MarshalIndent(&b.Manifest, "", "  ")
	return append(manifest, '\n'), err
}

func exportRaw(source *Snapshot, file *os.File, checksum *blockChecksum, regions *dataMap, progress *Progress) error {
	if err := file.Truncate(int64(source.layout.DiskBytes)); err != nil {
		return err
	}
	return source.copyChanges(make([]vdisk.Version, len(source.cuts)), func(offset, _ int64, data []byte) error {
		checksum.addRange(offset, int64(len(data)), data)
		regions.addData(offset, int64(len(data)))
		_, err := file.WriteAt(data, offset)
		return err
	}, progress)
}

func (b *Backup) exportOverlay(source *Snapshot, file *os.File, checksum *blockChecksum, regions *dataMap, progress *Progress) error {
	bases, err := parseCuts(b.base.Cuts)
	if err != nil || len(bases) != len(source.cuts) {
		return cmp.Or(err, fmt.Errorf("%s has %d cuts, expected %d", b.base.Path, len(bases), len(source.cuts)))
	}
	writer, err := newQCOW2Writer(file, b.SizeBytes)
	if err != nil {
		return err
	}
	if err := regions.loadBase(b.base.DataMap, b.base.SizeBytes); err != nil {
		return fmt.Errorf("%s%s: data_map: %w", b.base.Path, ManifestSuffix, err)
	}
	if err := source.copyChanges(bases, regions.omitKnownZeros(func(offset, length int64, data []byte) error {
		checksum.addRange(offset, length, data)
		return writer.writeRange(offset, length, data)
	}), progress); err != nil {
		return err
	}
	if b.base.Base == nil {
		return writer.finishFile(b.Base.Path, "raw")
	}
	return writer.finishFile(b.Base.Path, "qcow2")
}

// Verify compares the file with the checksum of its manifest.
func (b *Backup) Verify(ctx context.Context) error {
	return b.visitRanges(func(int64, int64, []byte) error { return context.Cause(ctx) })
}

// visitRanges passes the ranges in the file to write, one at a time, and then checks the checksum.
func (b *Backup) visitRanges(write rangeWriter) error {
	if info, err := os.Stat(b.Path); err != nil || !info.Mode().IsRegular() {
		return cmp.Or(err, fmt.Errorf("%s is not a regular file", b.Path))
	}
	file, err := os.Open(b.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	var checksum blockChecksum
	visit := visitQCOW2
	if b.Base == nil {
		visit = visitRaw
	}
	err = visit(file, b.SizeBytes, func(offset, length int64, data []byte) error {
		checksum.addRange(offset, length, data)
		return write(offset, length, data)
	})
	if err == nil && checksum.String() != b.Checksum {
		err = fmt.Errorf("its checksum is %s, and its manifest has %.40s: it is damaged, or of another export", &checksum, b.Checksum)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", b.Path, err)
	}
	return nil
}

// visitRaw passes only the blocks that are not zero.
func visitRaw(file *os.File, sizeBytes int64, write rangeWriter) error {
	if info, err := file.Stat(); err != nil {
		return err
	} else if info.Size() != sizeBytes {
		return fmt.Errorf("it has %d bytes, and its manifest has %d", info.Size(), sizeBytes)
	}
	chunk := make([]byte, chunkBytes)
	for offset := findData(file, 0, sizeBytes, sizeBytes); offset < sizeBytes; offset = findData(file, offset+chunkBytes, sizeBytes, sizeBytes) {
		data := chunk[:min(chunkBytes, sizeBytes-offset)]
		if _, err := file.ReadAt(data, offset); err != nil {
			return err
		}
		if err := writeRuns(offset, data, func(offset, length int64, data []byte) error {
			if data == nil {
				return nil
			}
			return write(offset, length, data)
		}); err != nil {
			return err
		}
	}
	return nil
}

// ApplyOverlay writes an incremental export over its base, which the disk has. Every byte is durable on a quorum when it returns.
func (d *Disk) ApplyOverlay(overlay *Backup, progress *Progress) error {
	var written Progress
	group, ctx := errgroup.WithContext(d.ctx)
	group.SetLimit(chunkCount)
	err := overlay.visitRanges(func(offset, length int64, data []byte) error {
		data = slices.Clone(data)
		progress.DataBytes.Add(uint64(len(data)))
		group.Go(func() error { return d.writeRange(offset, length, data, &written) })
		return ctx.Err()
	})
	if err := cmp.Or(waitForCopy(d.ctx, group), err); err != nil {
		return err
	}
	return d.settle()
}
