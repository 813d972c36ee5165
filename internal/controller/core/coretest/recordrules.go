package coretest

import (
	"fmt"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/ownership"
	"drainless/internal/controller/record"
)

// findContradiction describes two fields of value that no write may combine, or returns "".
func findContradiction(value record.Record) string {
	switch value := value.(type) {
	case *record.Attempt:
		migration := value.Migration
		if isFinal := ownership.IsFinal(migration.State); isFinal != (migration.EndUnixNs != 0) || isFinal && migration.Phase != apiv1.HandoffPhase_HANDOFF_PHASE_UNSPECIFIED {
			return fmt.Sprintf("state %s has end_unix_ns %d and phase %s", migration.State, migration.EndUnixNs, migration.Phase)
		}
	case *record.WaveHost:
		if host := value.Host; (host.Phase >= HostDone) != (host.EndUnixNs != 0) {
			return fmt.Sprintf("phase %s has end_unix_ns %d", host.Phase, host.EndUnixNs)
		}
	case *record.Vm:
		if value.Start != nil && value.Move != nil {
			return "it has both a start and a move"
		}
	}
	return ""
}

// checkEmptiedHostCounts compares each open patch wave with the records of its hosts.
func (t *Term) checkEmptiedHostCounts() {
	emptiedCounts := map[uint64]uint32{}
	for _, resident := range t.residentRecords {
		if member, isMember := resident.value.(*record.WaveHost); isMember && member.Host.SafeUnixNs != 0 {
			emptiedCounts[member.WaveId]++
		}
	}
	for key, resident := range t.residentRecords {
		if wave, isWave := resident.value.(*record.Wave); isWave && wave.Policy != nil && wave.Drain.EndUnixNs == 0 && wave.Drain.EmptiedHostCount != emptiedCounts[wave.Drain.Id] {
			t.T.Errorf("%s has emptied_host_count %d, expected %d", key, wave.Drain.EmptiedHostCount, emptiedCounts[wave.Drain.Id])
		}
	}
}

// ListRecords returns the committed records of type R, in key order.
func ListRecords[R record.Record](c *Cluster) []R { return record.Select[R](c.DecodeRecords()) }

// RestartWithEditedRecords starts a new term on the committed records, after edit has run on each one of type R.
func RestartWithEditedRecords[R record.Record](c *Cluster, edit func(R)) {
	c.RollBackUndetected(c.EditRecords(func(value record.Record) {
		if selected, isSelected := value.(R); isSelected {
			edit(selected)
		}
	}))
	c.Sleep(2 * ReconnectDelay)
}
