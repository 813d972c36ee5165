package wire

import (
	"fmt"

	"drainless/internal/rpc/vdisk"
)

// The bounds of the lists in a Body and a SegmentState.
const (
	MaxSealCount   = 4096
	MaxGrantCount  = 256
	MaxRangeCount  = 1 << 17
	MaxDigestCount = 8192
	MaxExtentCount = 4096

	maxTextBytes = 1024
)

// Seal is the outcome of one recovery. It voids every write whose version is
// above Watermark and whose epoch is below Epoch. The zero Seal voids nothing.
type Seal struct {
	Epoch     vdisk.Epoch
	Watermark vdisk.Version
	// Previous is the Epoch of the seal that this one inherits.
	Previous vdisk.Epoch
}

func (s Seal) String() string {
	return fmt.Sprintf("seal %s above %s after %s", s.Epoch, s.Watermark, s.Previous)
}

// SegmentState is what a replica knows about a segment besides its blocks.
type SegmentState struct {
	Fence     vdisk.Epoch
	Watermark vdisk.Version
	// Seals is the current seal, last, preceded by those inherited seals that a
	// member may not have applied yet.
	Seals []Seal
	// Grants has the known grants from the fence upward, in ascending order.
	Grants []vdisk.Grant
	// LowestGrant is the lowest grant number that the replica has ever known.
	LowestGrant uint32
	// Cuts has those up to Watermark, in ascending order. SerializeFields omits them.
	Cuts []vdisk.Cut
}

// GetSeal returns the current seal.
func (s *SegmentState) GetSeal() Seal {
	if len(s.Seals) == 0 {
		return Seal{}
	}
	return s.Seals[len(s.Seals)-1]
}

// GetHighestGrant returns the highest known grant number, or zero.
func (s *SegmentState) GetHighestGrant() uint32 {
	highest := s.Fence.GrantNumber()
	if len(s.Grants) > 0 {
		highest = max(highest, s.Grants[len(s.Grants)-1].Number)
	}
	return highest
}

// Range is a run of blocks.
type Range struct {
	FirstBlock uint64
	BlockCount uint64
}

// GetEnd returns the block after the range.
func (r Range) GetEnd() uint64 { return r.FirstBlock + r.BlockCount }

// Digest summarizes the settled versions of one chunk.
type Digest struct {
	Chunk uint32
	Value uint64
}

// Extent is a run of blocks with one version and one state. In a repair reply,
// the extents with BlockData take the blocks of Message.Data in order.
type Extent struct {
	Version    vdisk.Version
	FirstBlock uint64
	BlockCount uint32
	State      BlockState
}

// Body has the fields that only messages off the I/O path use.
type Body struct {
	State   SegmentState
	Config  []byte
	Reason  string
	Ranges  []Range
	Digests []Digest
	Extents []Extent
	// Cursor and Limit are the lowest and highest version of KindPullUnsettled.
	Cursor vdisk.Version
	Limit  vdisk.Version
	// Floor selects, for KindCompare and KindPullSettled, the versions between the highest cut up to it and the next cut.
	Floor vdisk.Version
}

// SerializeFields encodes or decodes the seal.
func (s *Seal) SerializeFields(c *Coder) {
	CodeUint64(c, &s.Epoch)
	CodeVersion(c, &s.Watermark)
	CodeUint64(c, &s.Previous)
}

// SerializeFields encodes or decodes the position.
func (p *Position) SerializeFields(c *Coder) {
	CodeUint64(c, &p.Incarnation)
	CodeUint64(c, &p.Boot)
	CodeUint64(c, &p.Log)
}

// SerializeFields encodes or decodes the state.
func (s *SegmentState) SerializeFields(c *Coder) {
	CodeUint64(c, &s.Fence)
	CodeVersion(c, &s.Watermark)
	CodeList(c, &s.Seals, MaxSealCount, (*Seal).SerializeFields)
	CodeList(c, &s.Grants, MaxGrantCount, func(grant *vdisk.Grant, c *Coder) {
		CodeUint64(c, &grant.Disk)
		CodeUint32(c, &grant.Number)
		CodeString(c, &grant.Host, vdisk.MaxTokenBytes)
		CodeUint64(c, &grant.BootID)
		CodeUint64(c, &grant.Attempt)
	})
	CodeUint32(c, &s.LowestGrant)
}

func (b *Body) serializeFields(c *Coder) {
	b.State.SerializeFields(c)
	CodeBytes(c, &b.Config, vdisk.MaxTokenBytes)
	CodeString(c, &b.Reason, maxTextBytes)
	CodeList(c, &b.Ranges, MaxRangeCount, func(r *Range, c *Coder) {
		CodeUint64(c, &r.FirstBlock)
		CodeUint64(c, &r.BlockCount)
	})
	CodeList(c, &b.Digests, MaxDigestCount, func(digest *Digest, c *Coder) {
		CodeUint32(c, &digest.Chunk)
		CodeUint64(c, &digest.Value)
	})
	CodeList(c, &b.Extents, MaxExtentCount, func(extent *Extent, c *Coder) {
		CodeVersion(c, &extent.Version)
		CodeUint64(c, &extent.FirstBlock)
		CodeUint32(c, &extent.BlockCount)
		CodeEnum(c, &extent.State, blockStateEnd)
	})
	CodeVersion(c, &b.Cursor)
	CodeVersion(c, &b.Limit)
}

// NewReasonBody returns the Body of a StatusDenied reply.
func NewReasonBody(err error) *Body {
	reason := err.Error()
	return &Body{Reason: reason[:min(len(reason), maxTextBytes)]}
}
