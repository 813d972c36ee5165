// Package pebbleengine implements the data path of package engine on Pebble, for
// the comparison in journal/storage-engine.md. Zero ranges, digests, metadata and
// the scrub are omitted, which can only favor Pebble.
//
// Each version of a block is one key, so its data is written once. Settling
// deletes the versions that have lost.
package pebbleengine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"drainless/internal/store/engine"
	"drainless/internal/vdisk"
)

// A data key is dataPrefix, the segment, the block and the inverted version, so
// that the highest version sorts first. Its value is the checksum and the data.
// A segment key is segmentPrefix and the segment. Its value is the watermark.
const (
	dataPrefix      = 'd'
	segmentPrefix   = 's'
	segmentKeyBytes = 1 + 8 + 4
	blockKeyBytes   = segmentKeyBytes + 8
	checksumBytes   = 4
)

var bigEndian = binary.BigEndian

// Options selects the variants that were compared.
type Options struct {
	HasValueSeparation bool
	// IsUnversioned overwrites one key per block and never settles. That loses
	// the versions that recovery needs, and gives an upper bound for any layout.
	IsUnversioned bool
}

type blockVersion struct {
	block   uint64
	version vdisk.Version
}

type segment struct {
	mutex     sync.Mutex
	watermark vdisk.Version
	unsettled []blockVersion
}

// Engine is safe for concurrent use.
type Engine struct {
	database *pebble.DB
	options  Options
	segments sync.Map
}

// Open opens or creates the database in directory.
func Open(directory string, options Options) (*Engine, error) {
	settings := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		Logger:                      quietLogger{pebble.DefaultLogger},
		CacheSize:                   512 << 20, // The memtables are charged to it.
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2,
		L0StopWritesThreshold:       1000,
		LBaseMaxBytes:               512 << 20,
		MaxOpenFiles:                10000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	settings.TargetFileSizes[0] = 16 << 20
	settings.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if options.HasValueSeparation {
		settings.Experimental.EnableColumnarBlocks = func() bool { return true }
		settings.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			// The garbage ratio matches the log's 1.6 times the live data.
			return pebble.ValueSeparationPolicy{
				Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 100, RewriteMinimumAge: time.Second, TargetGarbageRatio: 0.375,
			}
		}
	}
	database, err := pebble.Open(directory, settings)
	return &Engine{database: database, options: options}, err
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// Close closes the database.
func (e *Engine) Close() error { return e.database.Close() }

func appendSegmentKey(encoded []byte, prefix byte, key engine.SegmentKey) []byte {
	return bigEndian.AppendUint32(bigEndian.AppendUint64(append(encoded, prefix), uint64(key.Disk)), key.Index)
}

func appendVersion(encoded []byte, version vdisk.Version) []byte {
	return bigEndian.AppendUint64(bigEndian.AppendUint64(encoded, ^uint64(version.Epoch)), ^version.Sequence)
}

func decodeVersion(encoded []byte) vdisk.Version {
	return vdisk.Version{Epoch: vdisk.Epoch(^bigEndian.Uint64(encoded)), Sequence: ^bigEndian.Uint64(encoded[8:])}
}

func appendBlockKey(encoded []byte, key engine.SegmentKey, block uint64) []byte {
	return bigEndian.AppendUint64(appendSegmentKey(encoded, dataPrefix, key), block)
}

func appendDataKey(encoded []byte, key engine.SegmentKey, stored blockVersion) []byte {
	return appendVersion(appendBlockKey(encoded, key, stored.block), stored.version)
}

// lockSegment returns the locked segment. After a restart it recovers the
// unsettled versions by a scan of the segment's keys.
func (e *Engine) lockSegment(key engine.SegmentKey) (*segment, error) {
	value, isLoaded := e.segments.Load(key)
	if !isLoaded {
		s := &segment{}
		if err := e.loadSegment(key, s); err != nil {
			return nil, err
		}
		value, _ = e.segments.LoadOrStore(key, s)
	}
	s := value.(*segment)
	s.mutex.Lock()
	return s, nil
}

func (e *Engine) loadSegment(key engine.SegmentKey, s *segment) error {
	encoded, closer, err := e.database.Get(appendSegmentKey(nil, segmentPrefix, key))
	if err == nil {
		s.watermark = decodeVersion(encoded)
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	iterator, err := e.newIterator(key, 0, engine.MaxBlockCount)
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		if version := decodeVersion(iterator.Key()[blockKeyBytes:]); s.watermark.Less(version) {
			s.unsettled = append(s.unsettled, blockVersion{bigEndian.Uint64(iterator.Key()[segmentKeyBytes:]), version})
		}
	}
	return iterator.Close()
}

func (e *Engine) newIterator(key engine.SegmentKey, firstBlock, endBlock uint64) (*pebble.Iterator, error) {
	return e.database.NewIter(&pebble.IterOptions{LowerBound: appendBlockKey(nil, key, firstBlock), UpperBound: appendBlockKey(nil, key, endBlock)})
}

// Write stores an unsettled version, visible at once and durable after Commit.
func (e *Engine) Write(key engine.SegmentKey, write engine.Write) error {
	s, err := e.lockSegment(key)
	if err != nil {
		return err
	}
	defer s.mutex.Unlock()
	batch := e.database.NewBatch()
	defer batch.Close()
	for i, checksum := range write.Checksums {
		data := write.Data[i*vdisk.BlockBytes:][:vdisk.BlockBytes]
		if engine.ComputeChecksum(data) != checksum {
			return engine.ErrChecksum
		}
		stored := blockVersion{block: write.FirstBlock + uint64(i)}
		if !e.options.IsUnversioned {
			stored.version = write.Version
			s.unsettled = append(s.unsettled, stored)
		}
		operation := batch.SetDeferred(blockKeyBytes+16, checksumBytes+len(data))
		appendDataKey(operation.Key[:0], key, stored)
		bigEndian.PutUint32(operation.Value, checksum)
		copy(operation.Value[checksumBytes:], data)
		if err := operation.Finish(); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}

// Settle raises the watermark, and keeps the highest version at or below it.
func (e *Engine) Settle(key engine.SegmentKey, watermark vdisk.Version) error {
	s, err := e.lockSegment(key)
	if err != nil {
		return err
	}
	defer s.mutex.Unlock()
	if e.options.IsUnversioned || !s.watermark.Less(watermark) {
		return nil
	}
	s.watermark = watermark
	var blocks []uint64
	s.unsettled = slices.DeleteFunc(s.unsettled, func(stored blockVersion) bool {
		if watermark.Less(stored.version) {
			return false
		}
		blocks = append(blocks, stored.block)
		return true
	})
	slices.Sort(blocks)
	iterator, err := e.newIterator(key, 0, engine.MaxBlockCount)
	if err != nil {
		return err
	}
	batch := e.database.NewBatch()
	defer batch.Close()
	var target []byte
	for start, end := 0, 0; start < len(blocks); start = end {
		for end < len(blocks) && blocks[end] == blocks[start] {
			end++
		}
		// The first key is the winner, and each settled write has one loser.
		// Stopping there avoids a walk over the tombstones of a hot block.
		target = appendDataKey(target[:0], key, blockVersion{blocks[start], watermark})
		iterator.SeekGE(target)
		for i := start; i < end && iterator.Next() && bytes.HasPrefix(iterator.Key(), target[:blockKeyBytes]); i++ {
			err = errors.Join(err, batch.DeleteSized(iterator.Key(), checksumBytes+vdisk.BlockBytes, nil))
		}
	}
	err = errors.Join(err, iterator.Close(), batch.Set(appendSegmentKey(nil, segmentPrefix, key), appendVersion(nil, watermark), nil))
	if err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}

// Void drops the unsettled versions v with low < v < high.
func (e *Engine) Void(key engine.SegmentKey, low, high vdisk.Version) error {
	s, err := e.lockSegment(key)
	if err != nil {
		return err
	}
	defer s.mutex.Unlock()
	batch := e.database.NewBatch()
	defer batch.Close()
	s.unsettled = slices.DeleteFunc(s.unsettled, func(stored blockVersion) bool {
		isVoid := low.Less(stored.version) && stored.version.Less(high)
		if isVoid {
			err = errors.Join(err, batch.Delete(appendDataKey(nil, key, stored), nil))
		}
		return isVoid
	})
	return errors.Join(err, batch.Commit(pebble.NoSync))
}

// Commit makes all earlier mutations durable. Concurrent calls share one sync.
func (e *Engine) Commit() error { return e.database.LogData(nil, pebble.Sync) }

// Read copies and verifies the highest version of a block that has been written.
func (e *Engine) Read(key engine.SegmentKey, block uint64, data []byte) error {
	iterator, err := e.newIterator(key, block, block+1)
	if err != nil {
		return err
	}
	defer iterator.Close()
	if !iterator.First() {
		return errors.Join(iterator.Error(), fmt.Errorf("block %d of segment %s is absent", block, key))
	}
	value, err := iterator.ValueAndErr()
	if err != nil {
		return err
	}
	if copy(data, value[checksumBytes:]); engine.ComputeChecksum(data) != bigEndian.Uint32(value) {
		return engine.ErrChecksum
	}
	return nil
}
