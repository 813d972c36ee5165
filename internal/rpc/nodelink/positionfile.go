package nodelink

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"drainless/internal/platform/atomicfile"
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
	encoded, _ := proto.Marshal(position) // It has no string.
	contents := make([]byte, positionFileBytes)
	contents[crc32.Size] = byte(copy(contents[crc32.Size+1:], encoded))
	binary.LittleEndian.PutUint32(contents, crc32.ChecksumIEEE(contents[crc32.Size:]))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	return errors.Join(err, unix.Fdatasync(int(file.Fd())), file.Close())
}

// positionFile keeps a node's position across its restarts, unless path is empty.
type positionFile struct {
	PositionTracker
	path    string
	logger  *slog.Logger
	warning rate.Sometimes

	saveMutex sync.Mutex
	// saved is nil until this process has made the file durable.
	saved *nodepb.LogPosition
}

func openPositionFile(path string, logger *slog.Logger) *positionFile {
	f := &positionFile{path: path, logger: logger, warning: rate.Sometimes{Interval: time.Minute}}
	f.FollowPosition(ReadPosition(path))
	return f
}

// savePosition returns the current position once it is durable, or nil.
func (f *positionFile) savePosition() *nodepb.LogPosition {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	position := f.GetPosition()
	if f.path == "" || position == f.saved {
		return position
	}
	err := writePosition(f.path, position)
	if err == nil && f.saved == nil {
		err = atomicfile.SyncPath(filepath.Dir(f.path))
	}
	if err != nil {
		f.warning.Do(func() { f.logger.Warn("cannot save the position of the controllers' records", "error", err) })
		return nil
	}
	f.saved = position
	return position
}

// savePositions saves the position whenever the records have changed, and last when ctx ends.
func (f *positionFile) savePositions(ctx context.Context) {
	for isRunning := true; isRunning; f.savePosition() {
		isRunning = clock.Sleep(ctx, saveInterval) == nil
	}
}

// answerSaveRequest tries to save the position until the stream ends, and then tells the leader.
func (f *positionFile) answerSaveRequest(ctx context.Context, stream StoreStream) {
	for ; ctx.Err() == nil; _ = clock.Sleep(ctx, saveInterval) {
		if position := f.savePosition(); position != nil {
			_ = stream.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_SavedPosition{SavedPosition: position}}) // Recv fails too.
			return
		}
	}
}
