package coretest

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/vdisk"
)

// These are far below etcd's limits, so that a small cluster shows a loop over objects that lacks a Flush.
const (
	defaultMaxRecordsOfKind = 2
	maxGroupBytes           = 1 << 20
)

// maxRecordsOfKind has, by the prefix of their keys, the records of which a change of one object needs more.
var maxRecordsOfKind = map[string]int{
	"disk": apiv1.MaxDiskCount + 1, "tombstone": 2 * (apiv1.MaxDiskCount + 2), "snapshot": vdisk.MaxSnapshotCount, "cuttombstone": 4,
	"store": 2 * vdisk.ReplicaCount, "attempt": 8 * ArchiveSize, "controller": 7, "feature": len(feature.List()),
	"vm":       apiv1.MaxDiskCount + 2, // An adoption can take each disk from another VM.
	"new host": 2048,                   // One start can name that many.
}

func (t *Term) checkGroupSize(changes []record.Change) {
	groupBytes, counts := 0, map[string]int{}
	for _, change := range changes {
		kind, _, _ := strings.Cut(change.Key, "/")
		if kind == "host" && t.Etcd[change.Key] == nil {
			kind = "new host"
		}
		groupBytes, counts[kind] = groupBytes+len(change.Key)+len(change.Value), counts[kind]+1
	}
	require.LessOrEqual(t.T, groupBytes, maxGroupBytes, "a group must fit one request to etcd")
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		maxCount := cmp.Or(maxRecordsOfKind[kind], defaultMaxRecordsOfKind)
		if counts[kind] > maxCount {
			require.Failf(t.T, "a group may grow with the fleet", "it changes %d records of kind %q, expected at most %d", counts[kind], kind, maxCount)
		}
	}
}
