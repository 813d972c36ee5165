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
	require.ErrorContains(t, err, "format version 6, expected 2 to 5")
}

func TestMalformedRecordsAreRefused(t *testing.T) {
	for text, change := range map[string]record.Change{
		"unknown kind":       {Key: "other/a"},
		"belongs to key":     {Key: "host/b", Value: record.Encode(&record.Host{Name: "a"}).Value},
		"no attempt_ids":     record.Encode(&record.Archive{LastSequence: 1}),
		"without an owner":   record.Encode(&record.Vm{Spec: &apiv1.VmSpec{Name: "a"}, IsActive: true}),
		"members, expected ": record.Encode(&record.Disk{Name: "a", Segments: []*record.Segment{{}}}),
	} {
		_, err := record.Decode(change.Key, change.Value)
		require.ErrorContains(t, err, text)
	}
}

// Stored archives have these hashes, so a change would hide their attempts from filtered lists.
func TestFilterHashesAreStable(t *testing.T) {
	archive, _ := record.NewArchive([]*apiv1.Migration{{
		VmName: "vm", Source: "a", Destination: "b", DrainId: 10, RequestId: 11, State: apiv1.MigrationState_MIGRATION_STATE_COMPLETED,
	}})
	require.Equal(t, []uint32{0x0a30b804, 0x1f2978fa, 0x34281a86, 0x604ed5cc, 0xad214b3c, 0xe217b67f}, archive.FilterHashes)
}

func FuzzDecode(f *testing.F) {
	for _, value := range []record.Record{
		&record.Host{Name: "host", Labels: map[string]string{"rack": "1"}},
		&record.Vm{Spec: &apiv1.VmSpec{Name: "vm"}, Owner: &record.Holder{Host: "host"}, IsActive: true},
		&record.Attempt{Migration: &apiv1.Migration{Sequence: 1}},
		&record.Archive{FirstSequence: 1, LastSequence: 2, AttemptIds: []uint64{3, 4}, FilterHashes: []uint32{5}},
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
