package vdisk

import "drainless/internal/platform/buffer"

// Operation is the kind of a storage request.
type Operation uint8

// OperationZero serves both discard and write-zeroes: it is a versioned write
// without a payload.
const (
	OperationRead Operation = iota + 1
	OperationWrite
	OperationZero
)

// MaxDataBlocks bounds the BlockCount of a read or write, and MaxZeroBlocks
// that of a zero request.
const (
	MaxDataBlocks = 1024
	MaxZeroBlocks = 1 << 18
)

// Request is one operation on whole blocks. It may span segments.
type Request struct {
	Operation  Operation
	FirstBlock uint64
	BlockCount uint32
	// Data is a host buffer, never guest memory. For a write the caller sets it,
	// keeps its own reference, and does not modify the bytes afterwards; the
	// session retains it for as long as it needs it. For a successful read the
	// session sets it and passes one reference to the Completer.
	Data *buffer.Buffer
	// Err is set at completion, only for an invalid request or real data loss.
	Err error
	// Owner is the caller's state for the request. The session does not use it.
	Owner any

	// Counter is that of the guest's request in the in-flight log.
	Counter uint64
	// IsForwardable lets the request have an outcome after Stop. AcceptsOutcome lets the
	// previous session's outcome with the same Counter, operation and range finish it.
	IsForwardable, AcceptsOutcome bool
	// Epoch is set at completion, to that of the session whose quorum decided the request.
	Epoch Epoch
}

// Completer receives finished requests. It is called with no lock of the
// session held, possibly from several goroutines, never from inside a Session
// method, and possibly shortly after Stop. It must not retain the slice.
type Completer func(finished []*Request)

// StartMode tells the storage whether every write that may still land will be
// submitted again.
type StartMode uint8

const (
	// StartReplay promises a complete in-flight log.
	StartReplay StartMode = iota
	// StartRecovery abandons the earlier writes, as after a device reset.
	StartRecovery
)

// Storage is an attached disk, as the block device uses it. No method of
// Storage or Session blocks on the network or on a disk.
type Storage interface {
	// Start stops the previous session and takes a higher epoch. If recovery is
	// requested or still pending, the session holds submitted requests until it
	// has finished. An error means that this host may not run the disk.
	Start(mode StartMode, complete Completer) (Session, error)
}

// Session is the use of a disk at one epoch.
type Session interface {
	// Submit dispatches requests. Writes take versions in submission order. The
	// session does not retain the slice, nor a Request after its completion.
	Submit(requests []*Request)
	// EndReplay declares that the writes of every replayed request have been
	// submitted. Earlier epochs settle once those writes are durable.
	EndReplay()
	// Stop abandons the unfinished requests in constant time.
	Stop()
}
