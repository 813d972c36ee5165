// Package blktest provides test doubles for both sides of a block device:
// an in-memory vdisk.Storage with controllable completions, and a guest driver.
package blktest

import (
	"bytes"
	"slices"
	"sync"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

// Storage is an in-memory disk in which the highest version of a block wins.
// It has no fence: a write of an earlier session can land, and its reply can
// arrive, at any time until a start with recovery. Devices on different
// simulated hosts may share one Storage. It is safe for concurrent use.
type Storage struct {
	mutex        sync.Mutex
	blocks       map[uint64]block
	pending      []*Operation
	sessions     []*Session
	sealEpoch    vdisk.Epoch
	startErr     error
	isHeld       bool
	isCompleting bool
}

type block struct {
	version vdisk.Version
	// data is nil for a block of zeroes.
	data []byte
}

// Session is one start of a Storage.
type Session struct {
	Mode  vdisk.StartMode
	Epoch vdisk.Epoch

	storage       *Storage
	complete      vdisk.Completer
	sequence      uint64
	isStopped     bool
	isReplayEnded bool
}

// Operation is a submitted request. Its exported fields are constant.
type Operation struct {
	Kind       vdisk.Operation
	FirstBlock uint64
	BlockCount uint32
	Session    *Session
	// IsAfterReplay is true if EndReplay preceded the submission.
	IsAfterReplay bool

	request   *vdisk.Request
	version   vdisk.Version
	data      []byte
	isApplied bool
}

// NewStorage returns a disk of zeroes that completes requests from a goroutine.
func NewStorage() *Storage { return &Storage{blocks: map[uint64]block{}} }

// NewHeldStorage returns a disk of zeroes that completes nothing by itself and
// starts no goroutine.
func NewHeldStorage() *Storage {
	storage := NewStorage()
	storage.isHeld = true
	return storage
}

// Hold keeps requests pending until the test completes them or calls Release.
func (s *Storage) Hold() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHeld = true
}

// Release resumes automatic completion, also for stopped sessions.
func (s *Storage) Release() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isHeld = false
	s.startCompleting()
}

// SetStartError makes Start fail with err, or succeed if err is nil.
func (s *Storage) SetStartError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startErr = err
}

// Start implements vdisk.Storage.
func (s *Storage) Start(mode vdisk.StartMode, complete vdisk.Completer) (vdisk.Session, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startErr != nil {
		return nil, s.startErr
	}
	if len(s.sessions) > 0 {
		s.sessions[len(s.sessions)-1].isStopped = true
	}
	session := &Session{Mode: mode, Epoch: vdisk.NewEpoch(1, uint32(len(s.sessions)+1)), storage: s, complete: complete}
	if mode == vdisk.StartRecovery {
		s.sealEpoch = session.Epoch
	}
	s.sessions = append(s.sessions, session)
	return session, nil
}

// GetSessions returns one session for each successful Start, oldest first.
func (s *Storage) GetSessions() []*Session {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.sessions)
}

// GetPending returns the uncompleted operations of all sessions, in submission order.
func (s *Storage) GetPending() []*Operation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.pending)
}

// ReadBytes returns length bytes of the disk from offset.
func (s *Storage) ReadBytes(offset, length uint64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	skippedBytes := offset % vdisk.BlockBytes
	blockCount := (skippedBytes + length + vdisk.BlockBytes - 1) / vdisk.BlockBytes
	return s.readBlocks(offset/vdisk.BlockBytes, blockCount)[skippedBytes:][:length]
}

func (s *Storage) readBlocks(firstBlock, blockCount uint64) []byte {
	data := make([]byte, blockCount*vdisk.BlockBytes)
	for index := range blockCount {
		copy(data[index*vdisk.BlockBytes:], s.blocks[firstBlock+index].data)
	}
	return data
}

// Apply executes operation without a reply: a write lands, and a read takes its
// data. A second call does nothing.
func (s *Storage) Apply(operation *Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.apply(operation)
}

func (s *Storage) apply(operation *Operation) {
	if operation.isApplied {
		return
	}
	operation.isApplied = true
	if operation.Kind == vdisk.OperationRead {
		operation.data = s.readBlocks(operation.FirstBlock, uint64(operation.BlockCount))
		return
	}
	if operation.version.Epoch < s.sealEpoch {
		return
	}
	for index := range uint64(operation.BlockCount) {
		written := block{version: operation.version}
		if operation.Kind == vdisk.OperationWrite {
			written.data = operation.data[index*vdisk.BlockBytes:][:vdisk.BlockBytes]
		}
		if s.blocks[operation.FirstBlock+index].version.Less(written.version) {
			s.blocks[operation.FirstBlock+index] = written
		}
	}
}

// Complete applies the pending operations and replies on the calling goroutine,
// in the given order, with one batch for each run of operations of one session.
func (s *Storage) Complete(operations ...*Operation) { s.finish(operations, nil) }

// Fail replies to a pending operation with err and does not apply it.
func (s *Storage) Fail(operation *Operation, err error) { s.finish([]*Operation{operation}, err) }

// CompleteAll completes operations in submission order until none is pending.
func (s *Storage) CompleteAll() {
	for pending := s.GetPending(); len(pending) > 0; pending = s.GetPending() {
		s.Complete(pending...)
	}
}

func (s *Storage) finish(operations []*Operation, err error) {
	var batch []*vdisk.Request
	for index, operation := range operations {
		if request := s.prepareReply(operation, err); request != nil {
			batch = append(batch, request)
		}
		if len(batch) > 0 && (index+1 == len(operations) || operations[index+1].Session != operation.Session) {
			operation.Session.complete(batch)
			batch = nil
		}
	}
}

// prepareReply removes operation from the pending list and returns its request,
// or nil if it was already completed.
func (s *Storage) prepareReply(operation *Operation, err error) *vdisk.Request {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.pending, operation)
	if index < 0 {
		return nil
	}
	s.pending = slices.Delete(s.pending, index, index+1)
	request := operation.request
	if request.Err = err; err != nil {
		return request
	}
	s.apply(operation)
	if operation.Kind == vdisk.OperationRead {
		request.Data = buffer.Get(len(operation.data))
		copy(request.Data.Bytes, operation.data)
	}
	return request
}

func (s *Storage) startCompleting() {
	if s.isHeld || s.isCompleting || len(s.pending) == 0 {
		return
	}
	s.isCompleting = true
	batch := slices.Clone(s.pending)
	go func() {
		s.Complete(batch...)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isCompleting = false
		s.startCompleting()
	}()
}

// Submit implements vdisk.Session. It panics on a request that breaks the
// limits of package vdisk.
func (s *Session) Submit(requests []*vdisk.Request) {
	s.storage.mutex.Lock()
	defer s.storage.mutex.Unlock()
	if s.isStopped {
		return
	}
	for _, request := range requests {
		maxBlockCount := uint32(vdisk.MaxDataBlocks)
		if request.Operation == vdisk.OperationZero {
			maxBlockCount = vdisk.MaxZeroBlocks
		}
		if request.BlockCount == 0 || request.BlockCount > maxBlockCount {
			panic("blockdevtest: BlockCount is out of range")
		}
		s.sequence++
		operation := &Operation{
			Kind: request.Operation, FirstBlock: request.FirstBlock, BlockCount: request.BlockCount,
			Session: s, IsAfterReplay: s.isReplayEnded,
			request: request, version: vdisk.Version{Epoch: s.Epoch, Sequence: s.sequence},
		}
		if request.Operation == vdisk.OperationWrite {
			if operation.data = bytes.Clone(request.Data.Bytes); len(operation.data) != int(request.BlockCount)*vdisk.BlockBytes {
				panic("blockdevtest: the length of Data does not match BlockCount")
			}
		}
		s.storage.pending = append(s.storage.pending, operation)
	}
	s.storage.startCompleting()
}

// EndReplay implements vdisk.Session.
func (s *Session) EndReplay() {
	s.storage.mutex.Lock()
	defer s.storage.mutex.Unlock()
	s.isReplayEnded = true
}

// Stop implements vdisk.Session. The session's pending operations stay pending.
func (s *Session) Stop() {
	s.storage.mutex.Lock()
	defer s.storage.mutex.Unlock()
	s.isStopped = true
}

// IsReplayEnded reports whether EndReplay was called.
func (s *Session) IsReplayEnded() bool {
	s.storage.mutex.Lock()
	defer s.storage.mutex.Unlock()
	return s.isReplayEnded
}

// IsStopped reports whether Stop or a later Start was called.
func (s *Session) IsStopped() bool {
	s.storage.mutex.Lock()
	defer s.storage.mutex.Unlock()
	return s.isStopped
}
