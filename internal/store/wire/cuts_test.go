package wire_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/wire"
)

func TestCutsSurviveTheCodec(t *testing.T) {
	cuts := []vdisk.Cut{{Snapshot: 7, Version: vdisk.Version{Epoch: 1, Sequence: 2}}, {Snapshot: 3, Version: vdisk.Version{Epoch: 4, Sequence: 5}}}
	context := &wire.Context{Cuts: cuts}
	var encoder wire.Encoder
	var decoder wire.Decoder
	for _, body := range []*wire.Body{nil, {State: wire.SegmentState{Cuts: cuts}}, {Floor: cuts[0].Version}} {
		var decoded wire.Message
		kind, header, data := encoder.Encode(&wire.Message{Kind: wire.KindListChanges, Context: context, Body: body})
		require.NoError(t, decoder.Decode(kind, slices.Concat(header, data), &decoded))
		require.Equal(t, cuts, decoded.Context.Cuts)
		require.Equal(t, body, decoded.Body)
	}
}
