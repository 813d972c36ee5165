package replica

import (
	"slices"
	"sync"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/wire"
)

// ReadJob is the I/O of one read.
type ReadJob struct {
	connection *Connection
	segment    *segment
	reply      heldReply
	firstBlock uint64
	pending    engine.PendingRead
	blocks     []engine.Block
}

var readJobPool = sync.Pool{New: func() any { return &ReadJob{} }}

// beginReads selects the versions for the reads of an admitted run, in the same
// atomic step as the fence check. The caller must call runReads.
func (h *handler) beginReads(run []wire.Message, s *segment) {
	for index := range run {
		if run[index].Kind == wire.KindRead {
			j := h.newReadJob(&run[index], s)
			h.readJobs, h.pendingReads = append(h.readJobs, j), append(h.pendingReads, &j.pending)
		}
	}
	if len(h.readJobs) == 0 {
		return
	}
	s.node.engine.BeginReads(s.key, h.pendingReads)
	for _, j := range h.readJobs {
		j.reply.position = max(j.pending.Position, s.statePosition)
		h.setVotePosition(&j.reply.message, &run[0], s, j.reply.position)
	}
}

func (h *handler) newReadJob(request *wire.Message, s *segment) *ReadJob {
	j := readJobPool.Get().(*ReadJob)
	j.connection, j.segment, j.firstBlock = h.Connection, s, request.FirstBlock
	j.blocks = slices.Grow(j.blocks, int(request.BlockCount))[:request.BlockCount]
	reply := &j.reply.message
	*reply = request.NewReply(wire.StatusOK)
	var data []byte
	if request.Flags&wire.FlagData != 0 {
		reply.Flags |= wire.FlagData
		reply.Data = buffer.Get(len(j.blocks) * vdisk.BlockBytes)
		data = reply.Data.Bytes
	}
	j.pending = engine.NewPendingRead(request.FirstBlock, j.blocks, data)
	return j
}

// runReads finishes or submits the reads that have begun. No mutex may be held.
func (h *handler) runReads() {
	var readingBytes int64
	for _, j := range h.readJobs {
		if h.node.config.RunReads != nil && j.pending.NeedsIO() {
			h.loadJobs, readingBytes = append(h.loadJobs, j), readingBytes+j.reply.getMemoryBytes()
		} else {
			h.replies = append(h.replies, j.finish())
		}
	}
	if len(h.loadJobs) > 0 {
		h.addReadingBytes(readingBytes)
		h.node.config.RunReads(h.loadJobs...)
	}
	h.readJobs, h.pendingReads, h.loadJobs = h.readJobs[:0], h.pendingReads[:0], h.loadJobs[:0]
}

// GetPendingRead implements engine.ReadJob.
func (j *ReadJob) GetPendingRead() engine.PendingRead { return j.pending }

// Run reads the data and queues the reply.
func (j *ReadJob) Run() {
	connection, reservedBytes := j.connection, j.reply.getMemoryBytes()
	replies := [...]heldReply{j.finish()}
	connection.addReadingBytes(-reservedBytes)
	connection.queueReplies(replies[:])
	if onFinished := connection.node.config.OnReadFinished; onFinished != nil {
		onFinished()
	}
}

func (c *Connection) addReadingBytes(delta int64) {
	c.readingBytes.Add(delta)
	c.node.readingBytes.Add(delta)
}

// GetReadingBytes returns the memory of the replies whose ReadJob has not finished.
func (n *Node) GetReadingBytes() int { return int(n.readingBytes.Load()) }

// finish returns the reply and recycles the job.
func (j *ReadJob) finish() heldReply {
	j.pending.Finish()
	reply := j.reply
	reply.message.Body = j.segment.reportCorruptBlocks(j.firstBlock, j.blocks)
	if reason := checkReadErrors(&reply.message, j.blocks); reason != "" {
		reply.message.Body = &wire.Body{Reason: reason}
	}
	reply.message.Blocks = convertBlocks(j.blocks)
	if !slices.ContainsFunc(j.blocks, func(block engine.Block) bool { return block.State == engine.BlockData }) {
		reply.message.Data.Release()
		reply.message.Data = nil
	}
	*j = ReadJob{blocks: j.blocks[:0]}
	readJobPool.Put(j)
	return reply
}

// reportCorruptBlocks takes the segment's mutex if a block of a finished read is
// corrupt, and then returns the Body of the reply, if a search is pending or a voter is abandoned.
func (s *segment) reportCorruptBlocks(firstBlock uint64, blocks []engine.Block) *wire.Body {
	if !slices.ContainsFunc(blocks, func(block engine.Block) bool { return block.State == engine.BlockCorrupt }) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range blocks {
		if blocks[index].State == engine.BlockCorrupt {
			s.recordCorrupt(blockVersion{block: firstBlock + uint64(index), version: blocks[index].Version})
		}
	}
	if reason := s.explainPendingSearch(); reason != "" {
		return &wire.Body{Reason: reason}
	}
	if s.node.config.Now() < s.search.abandonmentDeadline {
		return wire.NewAbandonmentBody(s.missing.abandonedIncarnations)
	}
	return nil
}

// checkReadErrors returns a reason if the read of a block has returned an error. If that
// says nothing about the block's data, it also makes the reply a refusal, so that the request is repeated.
func checkReadErrors(reply *wire.Message, blocks []engine.Block) (reason string) {
	for index := range blocks {
		if blocks[index].State == engine.BlockUnavailable {
			reply.Status = wire.StatusUnavailable
			return "the node lacks the memory, the descriptors or the index pages for a read"
		}
		if blocks[index].IsUnreadable {
			reason = readErrorReason
		}
	}
	return reason
}

var wireStates = [...]wire.BlockState{
	engine.BlockZero: wire.BlockZero, engine.BlockData: wire.BlockData,
	engine.BlockCorrupt: wire.BlockCorrupt, engine.BlockUnavailable: wire.BlockCorrupt,
}

func convertBlocks(blocks []engine.Block) wire.BlockTable {
	table := wire.NewBlockTable(len(blocks))
	for index := range blocks {
		block := &blocks[index]
		table.Set(index, wire.Block{Version: block.Version, Checksum: block.Checksum, State: wireStates[block.State]})
	}
	return table
}

// readVersion returns the version that view selects for one block, or a lower one if its index page is unavailable.
func (s *segment) readVersion(view engine.View, block uint64) vdisk.Version {
	var blocks [1]engine.Block
	s.node.engine.BeginRead(s.key, view, block, blocks[:], nil)
	return blocks[0].Version
}

// hasVersion reports whether the engine stores exactly that version.
func (s *segment) hasVersion(stored blockVersion) bool {
	return s.readVersion(engine.NewVersionView(stored.version), stored.block) == stored.version
}
