package server

import (
	"context"

	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
	"drainless/internal/store/wire"
)

// Hooks lets a test build observe the node and inject faults. Each may be nil.
type Hooks struct {
	Delayer RequestDelayer
	// WrapFileSystem replaces the file system of the log.
	WrapFileSystem func(engine.FileSystem) engine.FileSystem
	Recorder       replica.Recorder
}

// RequestDelayer holds requests before the node handles them.
type RequestDelayer interface {
	// HoldRequests takes the requests that it delays, and returns the others.
	HoldRequests(ctx context.Context, connection DelayedConnection, requests []wire.Message) []wire.Message
	// Run releases the held requests until ctx ends.
	Run(ctx context.Context)
}

// DelayedConnection takes back the requests that a RequestDelayer has held.
type DelayedConnection = interface {
	// HandleDelayed requires that requests are all control or all data.
	HandleDelayed(ctx context.Context, requests []wire.Message)
}
