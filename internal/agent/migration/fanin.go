package migration

import (
	"encoding/binary"
	"errors"
	"maps"
	"sync"
	"time"

	"drainless/internal/agent/pacer"
	"drainless/internal/rpc/frame"
)

// sourceIdleTime after its last chunk, a source no longer counts.
const sourceIdleTime = 500 * time.Millisecond

// sourceSet has the hosts that now send memory to this one, and so share its link. Each is told their number.
type sourceSet struct {
	mutex   sync.Mutex
	sources map[string]*activeSource
}

type activeSource struct {
	// stream belongs to the attempt whose chunk was loaded at chunkTime.
	stream        *stream
	chunkTime     time.Time
	reportedCount int
}

func (set *sourceSet) removeIdleSources(now time.Time) {
	maps.DeleteFunc(set.sources, func(_ string, source *activeSource) bool { return now.Sub(source.chunkTime) >= sourceIdleTime })
}

// reportLaunch sends the first frameLaunched on s.
func (set *sourceSet) reportLaunch(s *stream) error {
	set.mutex.Lock()
	set.removeIdleSources(time.Now())
	sourceCount := len(set.sources)
	if set.sources[s.conn.Peer().Name] == nil {
		sourceCount++
	}
	set.mutex.Unlock()
	return s.sendSourceCount(sourceCount, false)
}

// recordChunk follows each large chunk of the attempt of s, on any of its connections.
func (set *sourceSet) recordChunk(s *stream) {
	if s.yieldCtx.Err() != nil {
		return
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	name, now := s.conn.Peer().Name, time.Now()
	set.removeIdleSources(now)
	isNew := set.sources[name] == nil
	if isNew {
		set.sources[name] = &activeSource{}
	}
	set.sources[name].stream, set.sources[name].chunkTime = s, now
	// All hear of a new source at once. A slow one that only returns has its round trip already.
	isNew = !s.hasLoadedChunk && isNew
	s.hasLoadedChunk = true
	for otherName, source := range set.sources {
		if sourceCount := len(set.sources); isNew || otherName == name && source.reportedCount != sourceCount {
			source.reportedCount = sourceCount
			go source.stream.sendSourceCount(sourceCount, otherName != name) //nolint:errcheck // A failed write closes the stream, which ends its reader.
		}
	}
}

func (s *stream) sendSourceCount(sourceCount int, hasNewSource bool) error {
	payload, _ := binary.Append(nil, binary.LittleEndian, sourceReport{uint32(sourceCount), hasNewSource}) // Its size is fixed.
	return s.writeFrame(frameLaunched, true, payload)
}

// sourceReport is the payload of frameLaunched, in little-endian order. It has the arguments of pacer.Flow.SetSourceCount.
type sourceReport struct {
	SourceCount  uint32
	HasNewSource bool
}

// applySourceReport ignores the empty payload of release 49cfade5.
func (s *stream) applySourceReport(payload []byte) {
	var report sourceReport
	if _, err := binary.Decode(payload, binary.LittleEndian, &report); err == nil && s.flow != nil {
		s.flow.SetSourceCount(s.conn.Peer().Name, int(report.SourceCount), report.HasNewSource)
	}
}

// sendPieces writes a chunk on s, each pieceBytes in a turn of connection. The first turn has begun.
func (l *outgoingLink) sendPieces(s *stream, connection *pacer.Connection, parts [][]byte, pieceBytes int) error {
	header := frame.AppendHeader(nil, frameChunk, sumLengths(parts))
	rest := append([][]byte{header}, parts...)
	return s.useWriter(func() error {
		// The destination sends nothing during a round, which may outlast idleTimeout.
		if err := errors.Join(l.conn.SetReadDeadline(time.Now().Add(idleTimeout)), s.writer.Flush()); err != nil {
			return err
		}
		for {
			var piece [][]byte
			piece, rest = splitParts(rest, pieceBytes)
			if err := s.conn.WriteParts(piece); err != nil || len(rest) == 0 {
				return err
			}
			pieceBytes = min(connection.GetMaxWriteBytes(), sumLengths(rest))
			connection.ContinueWrite(l.yieldCtx, pieceBytes)
			if err := s.conn.SetWriteDeadline(time.Now().Add(peerTimeout)); err != nil {
				return err
			}
		}
	})
}

// splitParts returns the first headBytes of parts, and the rest, which reuses parts.
func splitParts(parts [][]byte, headBytes int) (head, rest [][]byte) {
	for len(parts) > 0 && len(parts[0]) <= headBytes {
		head, headBytes, parts = append(head, parts[0]), headBytes-len(parts[0]), parts[1:]
	}
	if len(parts) > 0 {
		head, parts[0] = append(head, parts[0][:headBytes]), parts[0][headBytes:]
	}
	return head, parts
}
