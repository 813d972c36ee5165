package record_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
)

func TestOtherFormatVersionsAreRefused(t *testing.T) {
	data, err := proto.Marshal(&record.Leadership{FormatVersion: record.FormatVersion + 1})
	require.NoError(t, err)
	_, err = record.DecodeLeadership(data)
	require.ErrorContains(t, err, "format version 2, expected 1")
}

func TestMalformedRecordsAreRefused(t *testing.T) {
	for text, change := range map[string]record.Change{
		"unknown kind":       {Key: "other/a"},
		"belongs to key":     {Key: "host/b", Value: record.Encode(&record.Host{Name: "a"}).Value},
		"without an owner":   record.Encode(&record.Vm{Spec: &apiv1.VmSpec{Name: "a"}, IsActive: true}),
		"members, expected ": record.Encode(&record.Disk{Name: "a", Segments: []*record.Segment{{}}}),
	} {
		_, err := record.Decode(change.Key, change.Value)
		require.ErrorContains(t, err, text)
	}
}

func FuzzDecode(f *testing.F) {
	for _, value := range []record.Record{
		&record.Host{Name: "host", Labels: map[string]string{"rack": "1"}},
		&record.Vm{Spec: &apiv1.VmSpec{Name: "vm"}, Owner: &record.Holder{Host: "host"}, IsActive: true},
		&record.Attempt{Migration: &apiv1.Migration{Sequence: 1}},
		&record.Disk{Name: "disk", Segments: []*record.Segment{{Members: []*record.Member{{}, {}, {}}}}},
	} {
		change := record.Encode(value)
		f.Add(change.Key, change.Value)
	}
	f.Fuzz(func(t *testing.T, key string, data []byte) {
		value, err := record.Decode(key, data)
		if err != nil {
			return
		}
		change := record.Encode(value)
		decoded, err := record.Decode(change.Key, change.Value)
		require.NoError(t, err)
		require.Equal(t, change, record.Encode(decoded))
	})
}
