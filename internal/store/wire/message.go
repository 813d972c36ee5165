// Package wire defines the messages of the store protocol, their binary codec,
// and the interfaces through which a transport drives the protocol's state
// machines. docs/internals/store.md describes the protocol.
//
// Every request is self-contained: it names its grant, configuration and seal,
// so a replica can process the requests of one connection in any order.
package wire

import (
	"fmt"
	"sync/atomic"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

// ProtocolName and ProtocolVersion belong in the preamble of a connection.
const (
	ProtocolName    = "drainless-store"
	ProtocolVersion = 4
	// MinProtocolVersion is the lowest version that a link negotiates.
	MinProtocolVersion = 4
)

// MaxFrameBytes bounds the header and payload of one encoded message.
const MaxFrameBytes = vdisk.MaxDataBlocks*vdisk.BlockBytes + 512<<10

// EchoBlocks makes the Data of a KindPing larger than an Ethernet jumbo frame.
const EchoBlocks = 3

// Kind is the type of a request. Its reply has the same Kind and FlagReply.
type Kind uint8

const (
	// KindPing probes a link. The reply to one with an ID repeats its Data,
	// and the reply to one without has a random id of the node's process in Sequence.
	KindPing Kind = iota + 1

	// KindRegister registers the grant. The reply has Body.State.
	KindRegister
	// KindQuery returns Body.State and changes nothing.
	KindQuery
	// KindFence carries the epoch, the seal and the watermark. After a recovery,
	// Body.State.Seals has the inherited seals. With FlagCatchUp, the reply has FlagMore
	// if the replica lacks a write up to the watermark. BlockCount is a bit mask of the slots
	// to which the host has no link: see OutageReportInterval.
	KindFence
	// KindCollect is the first step of recovery. It raises the fence, and the
	// reply has Body.State and, in Body.Ranges, the blocks with unsettled writes. Its BlockCount
	// is one more than the blocks that a recovery may add to the node. A request with a Body asks for one page,
	// from the version Body.Cursor on. The reply repeats that, and Body.Limit is the next cursor, or zero after
	// the last page. A node of release 0.4.0 has one page, which may cover further blocks.
	KindCollect
	// KindRead returns Blocks, and Data if the request has FlagData. A reply with
	// Body.Reason has corrupt blocks whose data may still be found.
	KindRead
	// KindWrite stores Data. Blocks has its checksums.
	KindWrite
	// KindZero is a write without a payload.
	KindZero

	// KindWitness reports the sender's Position to a peer. The reply has the
	// Position that the peer remembers of the sender.
	KindWitness
	// KindCompare exchanges Body.State and returns Body.Digests from FirstBlock on.
	// Body.Limit is the highest unsettled version of each side. The reply may lower
	// the level of the digests: see GetDigestLevel. BlockCount, unless it is zero, bounds the range.
	KindCompare
	// KindPullSettled returns the settled versions that are higher than those in
	// the request's Body.Extents, from FirstBlock to the end of its chunk.
	// BlockCount extends the range over further chunks. The reply to a
	// pull has Body.Reason if the read of a corrupt block has returned an error.
	KindPullSettled
	// KindPullUnsettled returns the unsettled writes from Body.Cursor and
	// FirstBlock up to Body.Limit. It may omit those in the request's Body.Extents.
	KindPullUnsettled

	// KindListChanges returns the blocks of the grant's snapshot, from FirstBlock on, whose version is above Body.Cursor: those
	// with data in Body.Ranges, and the others in Body.Extents. The reply has the snapshot's cut in Body.Limit, and may have FlagMore.
	KindListChanges

	kindEnd
)

var kindNames = [kindEnd]string{
	KindPing: "ping", KindRegister: "register", KindQuery: "query", KindFence: "fence",
	KindCollect: "collect", KindRead: "read", KindWrite: "write", KindZero: "zero",
	KindWitness: "witness", KindCompare: "compare", KindPullSettled: "pull-settled",
	KindPullUnsettled: "pull-unsettled", KindListChanges: "list-changes",
}

func (k Kind) String() string {
	if k == 0 || k >= kindEnd {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return kindNames[k]
}

// IsData reports whether the kind is a read or write of a host. Every queue
// serves the other kinds first.
func (k Kind) IsData() bool { return k >= KindRead && k <= KindZero }

// IsWrite reports whether the kind stores a version.
func (k Kind) IsWrite() bool { return k == KindWrite || k == KindZero }

// IsFromHost reports whether hosts send the kind. These are the requests to
// which injected storage latency applies.
func (k Kind) IsFromHost() bool { return k >= KindRegister && k <= KindZero || k == KindListChanges }

// Status is the outcome of a request.
type Status uint8

const (
	// StatusOK counts towards a quorum.
	StatusOK Status = iota
	// StatusFenced rejects the request's epoch. Body.State has the fence.
	StatusFenced
	// StatusGrantTooLow rejects a registration. Body.State has the known grants.
	StatusGrantTooLow
	// StatusStaleConfig rejects the request's configuration. Body.Config has the
	// newer one.
	StatusStaleConfig
	// StatusUnavailable means that the replica cannot vote now, because it is
	// rebuilding, unconfirmed after a restart, missing a seal or behind the
	// request's Position. The sender repeats the request later. Body.Reason, if
	// there is a Body, has the cause.
	StatusUnavailable
	// StatusDenied rejects a request with invalid tokens or bounds, or for a
	// deleted disk. Body.Reason has the cause.
	StatusDenied
	// StatusNoSpace defers a request for which the node has no space.
	StatusNoSpace

	statusEnd
)

// RecoveryAllowanceBlockCount is the number of blocks that a node, however full, lets one recovery add to a segment.
const RecoveryAllowanceBlockCount = 256

// ExemptWriteCount is the number of writes above a segment's watermark for which a node reserves no space for a recovery.
const ExemptWriteCount = 4

// Flags modify a message.
type Flags uint8

const (
	// FlagReply marks a reply.
	FlagReply Flags = 1 << iota
	// FlagData asks a read for the payload, and marks the reply that honors it.
	FlagData
	// FlagRecovery marks the requests of a recovery that has not made its seal yet.
	FlagRecovery
	// FlagMore marks a repair reply that stopped at a size limit. FirstBlock and
	// Body.Cursor tell where to continue.
	FlagMore
	// FlagZeroExtents asks a collect to list zero ranges in Body.Extents instead of Body.Ranges.
	FlagZeroExtents
	// FlagLost makes a KindZero of a recovery store a version that reads as
	// BlockCorrupt until it is overwritten. It makes a KindPullSettled ask a former member
	// for exactly the versions in Body.Extents, and the reply repeats it.
	FlagLost
	// FlagCatchUp marks a KindPullUnsettled that is no part of a copy, so a restarted
	// source need not wait for its witnesses, and the KindFence of a settlement.
	FlagCatchUp

	flagsEnd
)

// These flags share the bit of FlagMore, which every version accepts, and ignores in these messages.
const (
	// FlagInexactPosition marks a host's request whose Position may be below one that an earlier owner was acknowledged.
	FlagInexactPosition = FlagMore
	// FlagDataLost marks a StatusUnavailable to a peer from a voter whose own data directory shows that it has lost data.
	FlagDataLost = FlagMore
	// FlagIncompleteSeed marks a StatusOK to a peer from a seed that has never been complete, or has lost commits since.
	FlagIncompleteSeed = FlagRecovery
	// FlagAllVoters marks a KindPullUnsettled of a copy that counts only with those of both other voters, so an unverified source may serve it.
	FlagAllVoters = FlagMore
	// FlagFirstSuccessor marks the reply to a KindWitness from the first process that has asked since the boot in the reply's Position.
	FlagFirstSuccessor = FlagMore
	// FlagBacklog marks a StatusNoSpace for a write that fits once fewer writes are unsettled.
	FlagBacklog = FlagMore
)

// Position identifies the durable contents of a node's disk at one instant.
// The zero Position is unknown.
type Position struct {
	Incarnation uint64
	// Boot has the boot count in the high 32 bits and a random value in the low
	// 32 bits, which tells two boots of one copied disk apart.
	Boot uint64
	Log  uint64
}

// IsAfter reports whether p is later than other, or of another incarnation.
func (p Position) IsAfter(other Position) bool {
	return p.Incarnation != other.Incarnation || p.Boot > other.Boot || (p.Boot == other.Boot && p.Log > other.Log)
}

// Context is the part of a request that rarely changes. Its exported fields are
// immutable, and the codec sends each Context once per connection.
type Context struct {
	// Grant is the host's token. It is empty between replicas.
	Grant []byte
	// Config is the token of the segment's configuration.
	Config []byte
	Seal   Seal
	// Cuts has every cut of a ready snapshot up to the watermark of the request, in ascending order.
	Cuts []vdisk.Cut

	isRetired atomic.Bool
}

// Retire lets every Encoder reuse the context's slot, which frees it on both sides of the
// connection. A later message with it is still correct, but may repeat its definition. x may be nil.
func (x *Context) Retire() {
	if x != nil {
		x.isRetired.Store(true)
	}
}

// Message is a request or a reply. A Message owns one reference to Data and to
// the storage of Blocks.
type Message struct {
	Kind   Kind
	Status Status
	Flags  Flags

	// MaxBatchDelay is zero except in reads and writes over slow storage. A reply has
	// that of its request.
	MaxBatchDelay BatchDelay

	// The reply repeats the fields from Attachment to Epoch.
	Attachment    uint32
	ID            uint64
	Disk          vdisk.ID
	Segment       uint32
	ConfigVersion uint32
	Epoch         vdisk.Epoch

	// Sequence and Epoch are the version of a write. Every other request of a
	// host, every reply to a host and every message between peers has the tag of Position in Sequence.
	Sequence  uint64
	Watermark vdisk.Version
	// FirstBlock counts from the start of the segment.
	FirstBlock uint64
	BlockCount uint32
	// Position is, in a host's request, what the host remembers of the node, and
	// in the reply, the durable position that the reply depends on.
	Position Position

	Context *Context
	Blocks  BlockTable
	Data    *buffer.Buffer
	// Body is nil in reads, writes and their successful replies without a corrupt block. It is immutable.
	Body *Body
}

// IsReply reports whether the message answers a request.
func (m *Message) IsReply() bool { return m.Flags&FlagReply != 0 }

// GetDigestLevel returns the level of a KindCompare or its reply. It shares Watermark, which
// a node without a tree of digests ignores in the request and leaves zero in the reply.
func (m *Message) GetDigestLevel() uint64 { return m.Watermark.Sequence }

// SetDigestLevel sets the result of GetDigestLevel.
func (m *Message) SetDigestLevel(level uint64) { m.Watermark.Sequence = level }

// GetPositionTag returns the node's MAC of Position. It is zero in a write
// request, and for a position from a node that makes no tags.
func (m *Message) GetPositionTag() uint64 {
	if m.Kind.IsWrite() && !m.IsReply() {
		return 0
	}
	return m.Sequence
}

// SetPosition sets Position and its tag. The sequence number of a write request
// replaces the tag.
func (m *Message) SetPosition(position Position, tag uint64) { m.Position, m.Sequence = position, tag }

// NewReply returns the reply to m, without a payload.
func (m *Message) NewReply(status Status) Message {
	return Message{
		Kind: m.Kind, Status: status, Flags: FlagReply, MaxBatchDelay: m.MaxBatchDelay,
		Attachment: m.Attachment, ID: m.ID, Disk: m.Disk, Segment: m.Segment,
		ConfigVersion: m.ConfigVersion, Epoch: m.Epoch,
	}
}

// GetPayloadBytes returns the length of Data.
func (m *Message) GetPayloadBytes() int {
	if m.Data == nil {
		return 0
	}
	return len(m.Data.Bytes)
}

// Clone returns a copy that owns its own references.
func (m *Message) Clone() Message {
	clone := *m
	clone.Blocks = m.Blocks.Retain()
	if m.Data != nil {
		m.Data.Retain()
	}
	return clone
}

// Release drops the message's references. A second call does nothing.
func (m *Message) Release() {
	m.Blocks.Release()
	m.Data.Release()
	m.Data = nil
}
