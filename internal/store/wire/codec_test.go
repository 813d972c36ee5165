package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"drainless/internal/platform/buffer"
	"drainless/internal/rpc/vdisk"
)

func newSampleMessages() []Message {
	version := vdisk.Version{Epoch: vdisk.NewEpoch(3, 4), Sequence: 5}
	seal := Seal{Epoch: vdisk.NewEpoch(3, 1), Watermark: version, Previous: 7}
	context := &Context{Grant: []byte("grant"), Config: []byte("config"), Seal: seal}
	write := Message{
		Kind: KindWrite, Flags: FlagRecovery, Attachment: 1, ID: 2, Disk: 3, Segment: 4, ConfigVersion: 5, Epoch: 6, Sequence: 7,
		Watermark: version, FirstBlock: 8, BlockCount: 2, Position: Position{9, 10, 11}, Context: context,
		Blocks: NewBlockTable(2), Data: buffer.Get(2 * vdisk.BlockBytes),
	}
	read := Message{Kind: KindRead, Flags: FlagReply, Blocks: NewBlockTable(2)}
	for index := range 2 {
		write.Blocks.Set(index, Block{Checksum: uint32(100 + index)})
		read.Blocks.Set(index, Block{Version: version, Checksum: uint32(index), State: BlockData + BlockState(index)})
	}
	copy(write.Data.Bytes, bytes.Repeat([]byte("data"), vdisk.BlockBytes/2))
	return []Message{write, read, {Kind: KindPing}, {Kind: KindCompare, Status: StatusDenied, Context: context, Body: &Body{
		State: SegmentState{
			Fence: 1, Watermark: version, Seals: []Seal{{}, seal}, LowestGrant: 2,
			Grants: []vdisk.Grant{{Disk: 1, Number: 2, Host: "host", BootID: 3, Attempt: 4}},
		},
		Config: []byte("newer"), Reason: "reason", Ranges: []Range{{1, 2}}, Digests: []Digest{{3, 4}},
		Extents: []Extent{{version, 5, 6, BlockCorrupt}}, Cursor: version, Limit: vdisk.Version{Epoch: 9},
	}}}
}

func encodeFrame(encoder *Encoder, message *Message) (kind byte, payload []byte) {
	kind, header, data := encoder.Encode(message)
	return kind, slices.Concat(header, data)
}

func requireEqualMessages(t *testing.T, expected, actual Message) {
	t.Helper()
	require.Equal(t, expected.Blocks.Len(), actual.Blocks.Len())
	for index := range expected.Blocks.Len() {
		require.Equal(t, expected.Blocks.Get(index), actual.Blocks.Get(index))
	}
	require.Equal(t, expected.GetPayloadBytes(), actual.GetPayloadBytes())
	if expected.Data != nil {
		require.Equal(t, expected.Data.Bytes, actual.Data.Bytes)
	}
	expected.Blocks, expected.Data, actual.Blocks, actual.Data = BlockTable{}, nil, BlockTable{}, nil
	require.Equal(t, expected, actual)
}

func TestMessagesSurviveTheCodec(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	for _, message := range newSampleMessages() {
		var decoded Message
		kind, payload := encodeFrame(&encoder, &message)
		require.NoError(t, decoder.Decode(kind, payload, &decoded))
		clear(payload)
		requireEqualMessages(t, message, decoded)
	}
}

func TestContextIsSentOncePerConnectionUntilItsSlotIsReused(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	transmit := func(context *Context) (frameBytes int) {
		var decoded Message
		kind, payload := encodeFrame(&encoder, &Message{Kind: KindFence, Context: context})
		require.NoError(t, decoder.Decode(kind, payload, &decoded))
		require.Equal(t, context, decoded.Context)
		return len(payload)
	}
	first := &Context{Grant: make([]byte, 500)}
	require.Greater(t, transmit(first), 500)
	require.Less(t, transmit(first), 120)
	for index := range contextSlotCount {
		transmit(&Context{Seal: Seal{Epoch: vdisk.Epoch(index)}})
	}
	require.Greater(t, transmit(first), 500)
	require.Len(t, encoder.slots, contextSlotCount)
}

func TestRetiredContextFreesItsSlot(t *testing.T) {
	var encoder Encoder
	var decoder Decoder
	transmit := func(context *Context) (frameBytes int) {
		var decoded Message
		kind, payload := encodeFrame(&encoder, &Message{Kind: KindFence, Context: context})
		require.NoError(t, decoder.Decode(kind, payload, &decoded))
		require.Equal(t, context.Seal, decoded.Context.Seal)
		return len(payload)
	}
	active := &Context{Grant: make([]byte, 500)}
	transmit(active)
	var retired []*Context
	for index := range 100 {
		retired = append(retired, &Context{Seal: Seal{Epoch: vdisk.Epoch(1 + index)}})
		transmit(retired[index])
		retired[index].Retire()
	}
	// A queued message can outlive its attachment.
	transmit(retired[0])
	require.Less(t, transmit(active), 120)
	require.Len(t, encoder.slots, 2)
	require.Len(t, decoder.contexts, 2)
}

func TestDecoderRefusesMalformedFrames(t *testing.T) {
	var encoder Encoder
	write := newSampleMessages()[0]
	kind, payload := encodeFrame(&encoder, &write)
	_, payloadWithoutContext := encodeFrame(&encoder, &write)
	var decoded Message
	require.ErrorContains(t, new(Decoder).Decode(kind, payloadWithoutContext, &decoded), "context slot 0 is not defined")
	require.ErrorContains(t, new(Decoder).Decode(byte(kindEnd), payload, &decoded), "unknown kind")
	require.ErrorContains(t, new(Decoder).Decode(kind, payload[:len(payload)-1], &decoded), "do not match 2 blocks")
	for length := range len(payload) - write.GetPayloadBytes() {
		require.Error(t, new(Decoder).Decode(kind, payload[:length], &decoded), "length %d", length)
	}
}

func TestLargestMessagesFitInAFrame(t *testing.T) {
	state := SegmentState{Seals: make([]Seal, MaxSealCount), Grants: slices.Repeat([]vdisk.Grant{{Host: string(make([]byte, 255))}}, MaxGrantCount)}
	context := &Context{Grant: make([]byte, vdisk.MaxTokenBytes), Config: make([]byte, vdisk.MaxTokenBytes)}
	for _, message := range []Message{
		{Kind: KindCollect, Body: &Body{State: state, Ranges: make([]Range, MaxRangeCount)}},
		{
			Kind: KindPullSettled, Context: context, Body: &Body{State: state, Extents: make([]Extent, MaxExtentCount), Digests: make([]Digest, MaxDigestCount)},
			Blocks: NewBlockTable(vdisk.MaxDataBlocks), Data: buffer.Get(vdisk.MaxDataBlocks * vdisk.BlockBytes),
		},
	} {
		_, payload := encodeFrame(new(Encoder), &message)
		require.Less(t, len(payload), MaxFrameBytes)
	}
}

func FuzzDecode(f *testing.F) {
	for _, message := range newSampleMessages() {
		kind, payload := encodeFrame(new(Encoder), &message)
		f.Add(kind, payload)
	}
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		var first, second Message
		if new(Decoder).Decode(kind, payload, &first) != nil {
			return
		}
		kind, payload = encodeFrame(new(Encoder), &first)
		require.NoError(t, new(Decoder).Decode(kind, payload, &second))
		requireEqualMessages(t, first, second)
	})
}

func TestMergedRangesCoverExactlyTheirInput(t *testing.T) {
	listBlocks := func(ranges []Range) (blocks [120]bool) {
		for _, r := range ranges {
			for block := r.FirstBlock; block < r.GetEnd(); block++ {
				blocks[block] = true
			}
		}
		return blocks
	}
	rapid.Check(t, func(t *rapid.T) {
		ranges := rapid.SliceOf(rapid.Custom(func(t *rapid.T) Range {
			return Range{rapid.Uint64Range(0, 100).Draw(t, "first"), rapid.Uint64Range(1, 10).Draw(t, "count")}
		})).Draw(t, "ranges")
		expected := listBlocks(ranges)
		merged := MergeRanges(ranges)
		require.Equal(t, expected, listBlocks(merged))
		for index := 1; index < len(merged); index++ {
			require.Less(t, merged[index-1].GetEnd(), merged[index].FirstBlock)
		}
	})
}

func TestTooManyRangesAreJoinedAcrossTheSmallestGaps(t *testing.T) {
	ranges := []Range{{1 << 30, 1}}
	for index := range uint64(MaxRangeCount) {
		ranges = append(ranges, Range{2 * index, 1})
	}
	require.Equal(t, []Range{{0, 2*MaxRangeCount - 1}, {1 << 30, 1}}, MergeRanges(ranges))
}

func TestVerifyConfigRefusesAnImpossibleGeometry(t *testing.T) {
	sign := func([]byte) []byte { return make([]byte, 64) }
	for expected, modify := range map[string]func(*vdisk.SegmentConfig){
		"segment_bytes 100": func(config *vdisk.SegmentConfig) { config.SegmentBytes = 100 },
		"disk_bytes 0":      func(config *vdisk.SegmentConfig) { config.DiskBytes = 0 },
		"64 segments":       func(config *vdisk.SegmentConfig) { config.DiskBytes = 65 * config.SegmentBytes },
		"index 2":           func(config *vdisk.SegmentConfig) { config.Index = 2 },
		"version is 0":      func(config *vdisk.SegmentConfig) { config.Version = 0 },
		"not distinct":      func(config *vdisk.SegmentConfig) { config.Members[2].Node = "a" },
	} {
		config := vdisk.SegmentConfig{DiskBytes: 8192, SegmentBytes: 4096, Version: 1, Members: [3]vdisk.Member{{Node: "a"}, {Node: "b"}, {Node: "c"}}}
		modify(&config)
		_, err := VerifyConfig(func(_, _ []byte) bool { return true }, vdisk.SignToken(sign, config))
		require.ErrorContains(t, err, expected)
	}
}
