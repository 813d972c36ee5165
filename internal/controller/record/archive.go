package record

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strconv"
	"sync"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
)

// maxDecompressedBytes bounds the memory that a corrupt ArchiveContent can take.
const maxDecompressedBytes = 16 << 20

// compressorPool saves the 800 KiB that each new zlib.Writer allocates.
var compressorPool = sync.Pool{New: func() any { return zlib.NewWriter(nil) }}

// NewArchive returns the two records that replace those of migrations, which are in the order of their sequences.
func NewArchive(migrations []*apiv1.Migration) (*Archive, *ArchiveContent) {
	archive := &Archive{
		FirstSequence: migrations[0].Sequence, LastSequence: migrations[len(migrations)-1].Sequence,
		AttemptIds: make([]uint64, len(migrations)),
	}
	var hashes []uint32
	for index, migration := range migrations {
		archive.AttemptIds[index] = migration.Id
		hashes = append(hashes, HashVMName(migration.VmName), HashHostName(migration.Source), HashHostName(migration.Destination),
			HashDrainID(migration.DrainId), HashRequestID(migration.RequestId), HashState(migration.State))
	}
	slices.Sort(hashes)
	archive.FilterHashes = slices.Clone(slices.Compact(hashes))

	data, marshalErr := proto.MarshalOptions{Deterministic: true}.Marshal(&MigrationList{Migrations: migrations})
	var compressed bytes.Buffer
	compressor := compressorPool.Get().(*zlib.Writer)
	defer compressorPool.Put(compressor)
	compressor.Reset(&compressed)
	_, writeErr := compressor.Write(data)
	if err := errors.Join(marshalErr, writeErr, compressor.Close()); err != nil {
		panic(err) // Each migration has been encoded before, and a bytes.Buffer accepts every write.
	}
	return archive, &ArchiveContent{LastSequence: archive.LastSequence, CompressedList: compressed.Bytes()}
}

// GetContentKey returns the key of the archive's ArchiveContent.
func (r *Archive) GetContentKey() string {
	return (&ArchiveContent{LastSequence: r.LastSequence}).GetKey()
}

// DecodeContent returns the migrations in data, which is the value of GetContentKey.
func (r *Archive) DecodeContent(data []byte) ([]*apiv1.Migration, error) {
	content, err := Decode(r.GetContentKey(), data)
	if err != nil {
		return nil, err
	}
	list := &MigrationList{}
	decompressor, err := zlib.NewReader(bytes.NewReader(content.(*ArchiveContent).CompressedList))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(decompressor, maxDecompressedBytes))
	}
	if err == nil {
		err = proto.Unmarshal(data, list)
	}
	if err == nil && !slices.EqualFunc(list.Migrations, r.AttemptIds, func(migration *apiv1.Migration, id uint64) bool { return migration.Id == id }) {
		err = fmt.Errorf("its attempts differ from those that %q lists", r.GetKey())
	}
	if err != nil {
		return nil, fmt.Errorf("decode record %q: %w", r.GetContentKey(), err)
	}
	return list.Migrations, nil
}

// HasFilterHash is false only if no attempt of the archive has the value that hash was computed from.
func (r *Archive) HasFilterHash(hash uint32) bool {
	_, isPresent := slices.BinarySearch(r.FilterHashes, hash)
	return isPresent
}

// hashField is part of the format, as are the field names that its callers pass.
func hashField(name, value string) uint32 { return crc32.ChecksumIEEE([]byte(name + "=" + value)) }

// HashVMName returns the filter hash of Migration.vm_name.
func HashVMName(name string) uint32 { return hashField("vm", name) }

// HashHostName returns the filter hash of Migration.source or Migration.destination.
func HashHostName(name string) uint32 { return hashField("host", name) }

// HashDrainID returns the filter hash of Migration.drain_id.
func HashDrainID(id uint64) uint32 { return hashField("drain", strconv.FormatUint(id, 10)) }

// HashRequestID returns the filter hash of Migration.request_id.
func HashRequestID(id uint64) uint32 { return hashField("request", strconv.FormatUint(id, 10)) }

// HashState returns the filter hash of Migration.state.
func HashState(state apiv1.MigrationState) uint32 {
	return hashField("state", strconv.Itoa(int(state)))
}
