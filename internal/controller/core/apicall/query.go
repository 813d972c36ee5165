// Package apicall has what the implementations of the operator API share: answers that wait, errors and pages.
package apicall

import "drainless/internal/controller/core/archive"

// Topic names the object that a waiting call depends on. One field is set.
type Topic struct {
	VMID, WaveID uint64
	Host, Store  string
	IsWarmup     bool
	DiskID       uint64
	SnapshotID   uint64
}

// Query is the answer to an API call, which may not be ready yet.
type Query[T any] struct {
	// Topics are notified whenever Poll may have become ready.
	Topics []Topic
	// Poll is called after Settle. Its result shares nothing mutable with the core.
	// A result that is not ready is still valid, for a call that times out.
	Poll func() (result T, isReady bool, err error)
	// AddArchived, if not nil, turns the last result of Poll into the answer. It is called once
	// the writes before that Poll are committed. It does not use the core, so it needs no lock.
	AddArchived func(result T, readArchive archive.Reader) (T, error)
}

// NewReadyQuery returns a Query that has its result already.
func NewReadyQuery[T any](result T) Query[T] {
	return Query[T]{Poll: func() (T, bool, error) { return result, true, nil }}
}

// NewImmediateQuery returns a Query whose result is ready once the core has settled.
func NewImmediateQuery[T any](getResult func() T) (Query[T], error) {
	return Query[T]{Poll: func() (T, bool, error) { return getResult(), true, nil }}, nil
}
