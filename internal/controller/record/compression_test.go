package record_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"drainless/internal/controller/record"
	"drainless/internal/rpc/vdisk"
)

func TestOnlyADiskOfFormat4IsCompressed(t *testing.T) {
	segment := &record.Segment{Version: 1, Members: slices.Repeat([]*record.Member{{Store: "store-0", Address: "10.0.0.1:7410", Incarnation: 1}}, vdisk.ReplicaCount)}
	disk := &record.Disk{Id: 1, Name: "data", SegmentBytes: 1 << 30, Segments: slices.Repeat([]*record.Segment{segment}, 16)}
	require.NoError(t, proto.Unmarshal(record.Encode(disk).Value, &record.Disk{}), "release e5a5bb6 must read it")

	disk.SegmentBytes, disk.StripeBytes = 0, vdisk.StripeBytes
	change := record.Encode(disk)
	require.Less(t, len(change.Value), proto.Size(disk)/2)
	require.Error(t, proto.Unmarshal(change.Value, &record.Disk{}), "release e5a5bb6 must not misread it")
	decoded, err := record.Decode(change.Key, change.Value)
	require.NoError(t, err)
	require.True(t, proto.Equal(disk, decoded))

	_, err = record.Decode(change.Key, change.Value[:len(change.Value)-1])
	require.ErrorContains(t, err, `decode record "disk/data"`)
	_, err = record.Decode(change.Key, []byte{0, 0xff, 0xff, 0xff, 0x7f})
	require.ErrorContains(t, err, "decompresses to 268435455 bytes")
}
