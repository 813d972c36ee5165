package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/inject"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/history/metrics"
	"drainless/internal/testing/scenario"
)

const (
	completed  = apiv1.MigrationState_MIGRATION_STATE_COMPLETED
	rolledBack = apiv1.MigrationState_MIGRATION_STATE_ROLLED_BACK
	refused    = apiv1.MigrationState_MIGRATION_STATE_REFUSED
	abandoned  = apiv1.MigrationState_MIGRATION_STATE_ABANDONED
)

func getTime(millisecond int) time.Time { return time.UnixMilli(1_000_000 + int64(millisecond)) }

func newMigration(state apiv1.MigrationState, start, end int) *apiv1.Migration {
	return &apiv1.Migration{
		VmId: 1, Source: "host-0", Destination: "host-1", GrantNumber: 2, AttemptNumber: 1, State: state,
		StartUnixNs: getTime(start).UnixNano(), EndUnixNs: getTime(end).UnixNano(),
	}
}

func newEntry(action scenario.Action, hostIndex, start, end int) inject.Entry {
	return inject.Entry{Action: action, Node: inject.NewNode(pki.RoleHost, hostIndex), Start: getTime(start), End: getTime(end)}
}

func newPause(attemptIndex, start, duration int) metrics.Pause {
	return metrics.Pause{AttemptIndex: attemptIndex, Start: getTime(start), Duration: time.Duration(duration) * time.Millisecond, HasResumed: true}
}

func TestOnlyAnOutageInThePauseOrAtTheRefusalExempts(t *testing.T) {
	// The attempt lasts 5 s, and its pause, if any, from 2 s to 2.1 s.
	for name, test := range map[string]struct {
		entry               inject.Entry
		hasPaused, isExempt bool
	}{
		"frozen in the pause":            {newEntry(scenario.ActionPause, 1, 2050, 2060), true, true},
		"frozen before the pause":        {newEntry(scenario.ActionPause, 1, 100, 1999), true, false},
		"killed after the resume":        {newEntry(scenario.ActionKill, 1, 2101, 6000), true, false},
		"frozen at the refusal":          {newEntry(scenario.ActionPause, 1, 100, 6000), false, true},
		"frozen long before the refusal": {newEntry(scenario.ActionPause, 1, 100, 101), false, false},
		"ended by a kill":                {newEntry(scenario.ActionKill, 0, 100, 200), false, true},
		"killed before the attempt":      {newEntry(scenario.ActionKill, 0, -200, -1), false, false},
	} {
		attempts := []attempt{{Migration: newMigration(rolledBack, 0, 5000)}}
		if test.hasPaused {
			attempts[0].Result = &apiv1.AttemptResult{Metrics: &apiv1.AttemptMetrics{PauseStartUnixNs: getTime(2000).UnixNano(), PauseNs: int64(100 * time.Millisecond)}}
		}
		exemptionEvidence{log: inject.Log{test.entry}}.classifyAttempts(attempts)
		require.Equal(t, test.isExempt, attempts[0].isExempt(), name)
	}
}

func TestGuestRecordOfThePauseOverridesTheSource(t *testing.T) {
	evidence := exemptionEvidence{log: inject.Log{newEntry(scenario.ActionKill, 0, 300, 400)}}
	attempts := []attempt{{Migration: newMigration(completed, 0, 500)}}
	evidence.classifyAttempts(attempts)
	require.True(t, attempts[0].isExempt())
	require.False(t, attempts[0].convertForFigures(evidence).IsExempt(newPause(0, 100, 150)))
	require.False(t, attempts[0].isExempt())
}

func TestFailureRateIsRoundedUpAndOmitsExemptAttempts(t *testing.T) {
	repeatAttempt := func(state apiv1.MigrationState, count int, outages ...inject.Entry) []attempt {
		return slices.Repeat([]attempt{{newMigration(state, 0, 1), outages}}, count)
	}
	twoFailures := slices.Concat(repeatAttempt(rolledBack, 1), repeatAttempt(refused, 1), repeatAttempt(rolledBack, 50, inject.Entry{}))
	require.NoError(t, checkFailureRate(repeatAttempt(refused, 1)))
	require.NoError(t, checkFailureRate(slices.Concat(twoFailures, repeatAttempt(completed, 99))))
	require.EqualError(t, checkFailureRate(slices.Concat(twoFailures, repeatAttempt(completed, 98))),
		"2 of 100 non-exempt attempts rolled back or were refused, and at most 1 may")
}

func TestCountPeakPaused(t *testing.T) {
	require.Zero(t, countPeakPaused(nil))
	require.Equal(t, 3, countPeakPaused([]metrics.Pause{newPause(0, 0, 100), newPause(0, 10, 5), newPause(0, 20, 10), newPause(0, 25, 0), {}}))
}

func TestStartSpreadCoversARoundUnlessConcurrencySplitsIt(t *testing.T) {
	var attempts []attempt
	for _, barrier := range []int64{1, 1, 2, 3} {
		migration := newMigration(completed, 0, 1)
		migration.BarrierUnixNs = barrier
		attempts = append(attempts, attempt{Migration: migration})
	}
	attempts[3].AttemptNumber = 2
	pauses := []metrics.Pause{newPause(0, 0, 1), newPause(1, 30, 1), newPause(2, 500, 1), newPause(3, 9000, 1)}
	require.Equal(t, 500*time.Millisecond, measureStartSpread(pauses, attempts, 3, 1))
	require.Equal(t, 30*time.Millisecond, measureStartSpread(pauses, attempts, 3, 0.6))
	require.Equal(t, 30*time.Millisecond, measureStartSpread(pauses, attempts, 2, 1))

	// After a failover, the attempts that were open at the first pause still count as one barrier.
	for _, current := range attempts {
		current.BarrierUnixNs = 0
	}
	attempts[3].StartUnixNs = getTime(8000).UnixNano()
	require.Equal(t, 500*time.Millisecond, measureStartSpread(pauses, attempts, 2, 1))
	attempts[2].StartUnixNs = getTime(100).UnixNano()
	require.Equal(t, 30*time.Millisecond, measureStartSpread(pauses, attempts, 2, 1))
}

func TestPauseAfterHealCountsFromTheLastOutageInThePause(t *testing.T) {
	attempts := []attempt{
		{outages: []inject.Entry{newEntry(scenario.ActionKill, 0, 0, 500), newEntry(scenario.ActionKill, 1, 400, 900)}},
		{outages: []inject.Entry{newEntry(scenario.ActionKill, 0, 0, 500)}},
		{},
	}
	pauses := []metrics.Pause{newPause(0, 0, 1000), newPause(1, 600, 300), newPause(1, 0, 80), newPause(2, 0, 5000)}
	require.Equal(t, 100*time.Millisecond, measurePauseAfterHeal(pauses, attempts))
}

func TestOnlyAPowerOffExcusesALostGuest(t *testing.T) {
	reboot := newEntry(scenario.ActionPowerOff, 0, 99, 200)
	reboot.FaultIndex = inject.RebootIndex
	for name, test := range map[string]struct {
		entry                 inject.Entry
		state                 apiv1.MigrationState
		wasPaused, isExcused  bool
		areExemptionsUnstated bool
	}{
		"its host powered off":          {entry: newEntry(scenario.ActionPowerOff, 0, 99, 200), isExcused: true},
		"its host powered off earlier":  {entry: newEntry(scenario.ActionPowerOff, 0, 0, 50)},
		"its host powered off later":    {entry: newEntry(scenario.ActionPowerOff, 0, 400, 500)},
		"its host rebooted":             {entry: reboot},
		"its agent killed":              {entry: newEntry(scenario.ActionKill, 0, 99, 200)},
		"in doubt for good":             {entry: newEntry(scenario.ActionPowerOff, 1, 101, 200), state: abandoned, wasPaused: true, isExcused: true},
		"destination lost in pre-copy":  {entry: newEntry(scenario.ActionPowerOff, 1, 101, 200), state: abandoned},
		"destination lost, rolled back": {entry: newEntry(scenario.ActionPowerOff, 1, 101, 200), state: rolledBack, wasPaused: true},
		"external faults":               {areExemptionsUnstated: true, isExcused: true},
	} {
		report := &Report{Violations: check.Violations{}, AreExemptionsKnown: !test.areExemptionsUnstated}
		lost := check.LostGuest{VMID: 1, VMName: "vm-0", Host: "host-0", GrantNumber: 1, Time: getTime(100), WasPaused: test.wasPaused, PendingCount: 7}
		report.classifyLostGuests([]check.LostGuest{lost}, []coldStart{{vmName: "vm-0", orderTime: getTime(300)}},
			[]attempt{{Migration: newMigration(test.state, 60, 300)}}, inject.Log{test.entry})
		if test.isExcused {
			require.Equal(t, []uint64{1, 7, 0}, []uint64{uint64(report.LostGuestCount), report.LostRequestCount, report.Violations.GetTotal()}, name)
		} else {
			require.Equal(t, []uint64{0, 0, 1}, []uint64{uint64(report.LostGuestCount), report.LostRequestCount, report.Violations[LostGuest]}, name)
		}
	}
}

func TestControlRunKeepsOnlyTimedStoreFaults(t *testing.T) {
	planned, err := scenario.Parse([]byte(`cluster: {hosts: 2}
vms: [{}]
faults:
- {at: 1s, action: kill, target: store/0, duration: 1s}
- {at: 1s, action: delay, target: host/0, peer: store/all, latency: 1s, duration: 1s}
- {at: 1s, action: kill, target: host/0, duration: 1s}
- {at: 30s, action: kill, target: store/0, duration: 1s}
- {phase: paused, action: kill, target: store/0, duration: 1s}`))
	require.NoError(t, err)
	options := Options{Config: machine.Config{Scenario: planned}}
	require.Equal(t, planned.Faults, options.selectFaults())
	options.ControlDuration = DefaultControlDuration
	require.Equal(t, planned.Faults[:2], options.selectFaults())
}
