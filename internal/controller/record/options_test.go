package record

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "drainless/api/v1"
)

func TestStoredOptionsLoseTheirUnknownFields(t *testing.T) {
	options := &apiv1.HandoffOptions{MaxPauseNs: 7}
	options.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), make([]byte, 1000)))
	for _, value := range []Record{
		&Vm{Spec: &apiv1.VmSpec{Name: "vm"}, Move: &MoveRequest{Options: options}},
		&Wave{Drain: &apiv1.Drain{Options: options}, Policy: &apiv1.WavePolicy{Options: options}},
	} {
		decoded, err := Decode(value.GetKey(), Encode(value).Value)
		require.NoError(t, err)
		require.Less(t, len(Encode(decoded).Value), 100)
	}
}
