package nodelink

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
)

// The file has a checksum of the rest, a length byte and the position. It is overwritten in
// place, which needs no free space. A node without a valid file starts without a position.
const (
	positionFileBytes = 128
	saveInterval      = time.Second
)

// ReadPosition returns nil unless path has a valid position.
func ReadPosition(path string) *nodepb.LogPosition {
	contents, _ := os.ReadFile(path)
	if len(contents) != positionFileBytes || binary.LittleEndian.Uint32(contents) != crc32.ChecksumIEEE(contents[crc32.Size:]) {
		return nil
	}
	position, length, encoded := &nodepb.LogPosition{}, int(contents[crc32.Size]), contents[crc32.Size+1:]
	if length > len(encoded) || proto.Unmarshal(encoded[:length], position) != nil {
		return nil
	}
	return position
}

func writePosition(path string, position *nodepb.LogPosition) error {
	encoded, _ := proto.Marshal(position) // It has only integers.
	contents := make([]byte, positionFileBytes)
	contents[crc32.Size] = byte(copy(contents[crc32.Size+1:], encoded))
	binary.LittleEndian.PutUint32(contents, crc32.ChecksumIEEE(contents[crc32.Size:]))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	return errors.Join(err, file.Sync(), file.Close())
}

// savePositions writes the position to path whenever the records have changed, and last when ctx ends.
func (t *PositionTracker) savePositions(ctx context.Context, path string, logger *slog.Logger) {
	saved, warning := ReadPosition(path), rate.Sometimes{Interval: time.Minute}
	for isRunning := true; isRunning; {
		isRunning = clock.Sleep(ctx, saveInterval) == nil
		position := t.GetPosition()
		if position.GetRecordsId() == saved.GetRecordsId() && compareWrites(position, saved) == 0 {
			continue
		}
		if err := writePosition(path, position); err != nil {
			warning.Do(func() { logger.Warn("cannot save the position of the controllers' records", "error", err) })
		} else {
			saved = position
		}
	}
}
