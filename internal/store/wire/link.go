package wire

import "time"

// Source is a queue of outgoing messages. The transport pulls from it when the
// socket can take more, so the transport needs no queue of its own, and a
// blocked socket is the backpressure.
type Source interface {
	// Collect appends up to cap(batch)-len(batch) messages, fences ahead of data,
	// and stops early after about MaxBatchBytes of payload. The caller sends the
	// messages in order, releases each, and calls Collect again until it appends
	// nothing. Only one goroutine calls it at a time.
	Collect(batch []Message) []Message
}

// MaxBatchBytes is the payload after which Collect ends a batch. It bounds the
// data that a fence can find ahead of it outside the socket.
const MaxBatchBytes = 256 << 10

// Endpoint is a state machine's side of an outgoing link to one store node:
// requests go out, replies come in. Collect and Receive may run concurrently.
type Endpoint interface {
	Source
	// SetConnected reports true for each new connection, and false when a dial
	// fails or a connection ends. Calls of Collect and Receive for a connection
	// lie between its two calls. Nothing is resent on a timer alone, so a transport
	// that loses a message must end the connection.
	SetConnected(isConnected bool)
	// Receive processes replies and releases them. It does not retain the slice.
	Receive(replies []Message)
}

// EchoObserver is an Endpoint that reports why its link is down.
type EchoObserver interface {
	// SetEchoLost reports whether the latest attempt connected, but got no echo of EchoBlocks.
	SetEchoLost(isLost bool)
}

// Link is the transport's side of an outgoing link. The state machine calls it
// with locks held, so a method must neither block nor call the Endpoint.
type Link interface {
	// Wake announces that Collect has messages.
	Wake()
	// Close ends the link. Later calls of the Endpoint are harmless.
	Close()
}

// Dialer returns a Link that connects to a store node in the background, and
// reconnects until Close. It neither blocks nor calls endpoint before it returns.
type Dialer func(node, address string, endpoint Endpoint) Link

// SplitEndpoint is an Endpoint that separates its bulk requests from the others, so that a
// SplitLink can keep them, and their replies, out of the others' socket buffers.
// Two calls of Receive may run concurrently.
type SplitEndpoint interface {
	Endpoint
	// CollectSparse and CollectBulk together yield what Collect would, and may run concurrently.
	CollectSparse(batch []Message) []Message
	CollectBulk(batch []Message) []Message
}

// SplitLink is a Link that may add a second connection for the bulk requests of a
// SplitEndpoint. Both reach the same process, and count as one for SetConnected.
type SplitLink interface {
	Link
	// WakeBulk announces that CollectBulk has messages.
	WakeBulk()
	// ProbeLoss is called periodically while a request on one of the connections is overdue.
	// It reports whether that connection is blocked although the other one works.
	ProbeLoss(isBulk bool) (isBlocked bool)
}

// LossProbeInterval is the shortest period of SplitLink.ProbeLoss.
const LossProbeInterval = 20 * time.Millisecond

// OutageReportInterval is the period at which a host repeats its KindFence while its link to a member is down.
const OutageReportInterval = 2 * time.Second
