package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
)

var phaseNames = [...]string{"queued", "waiting for a slot", "migrating", "waiting for its release", "reboot and health check"}

// hostTimeline is the progress of one host of a wave.
type hostTimeline struct {
	name    string
	vmCount int
	// endTimes has the end of each of phaseNames, in Unix nanoseconds.
	endTimes [len(phaseNames)]int64
}

func buildTimeline(member *apiv1.WaveHost, migrations []*apiv1.Migration) hostTimeline {
	// An earlier one has moved a canary.
	migrations = slices.DeleteFunc(migrations, func(migration *apiv1.Migration) bool { return migration.StartUnixNs < member.DrainUnixNs })
	firstStart, lastEnd := member.SafeUnixNs, member.DrainUnixNs
	for _, migration := range migrations {
		firstStart, lastEnd = min(firstStart, migration.StartUnixNs), max(lastEnd, migration.EndUnixNs)
	}
	return hostTimeline{member.Name, len(migrations), [...]int64{member.DrainUnixNs, min(firstStart, lastEnd), lastEnd, member.SafeUnixNs, member.EndUnixNs}}
}

func (t hostTimeline) getDuration(phase int, startUnixNs int64) int64 {
	if phase > 0 {
		startUnixNs = t.endTimes[phase-1]
	}
	return t.endTimes[phase] - startUnixNs
}

// printPhases prints, in unscaled minutes, when the hosts of each stage ended each phase, and where their time went.
func (b *benchmark) printPhases(ctx context.Context, result *waveResult) error {
	members, err := b.cluster.Operator.ListAllWaveHosts(ctx, &apiv1.ListWaveHostsRequest{Id: result.Id})
	if err != nil {
		return err
	}
	migrationsBySource := map[string][]*apiv1.Migration{}
	var attemptTime, transferTime time.Duration
	for _, migration := range result.migrations {
		migrationsBySource[migration.Source] = append(migrationsBySource[migration.Source], migration)
		attemptTime += time.Duration(migration.EndUnixNs - migration.StartUnixNs)
	}
	for _, transfer := range result.transfers {
		transferTime += transfer.end.Sub(transfer.start)
	}
	stages := make([][]hostTimeline, result.Stage.Number)
	for _, member := range members {
		stages[member.Stage-1] = append(stages[member.Stage-1], buildTimeline(member, migrationsBySource[member.Name]))
	}
	for index, timelines := range stages {
		b.printStagePhases(index+1, timelines, result.Drain.StartUnixNs)
	}
	printFigure("share of the attempts' time in pre-copy", "%.0f%%", 100*transferTime.Seconds()/attemptTime.Seconds())
	return nil
}

func (b *benchmark) printStagePhases(stageNumber int, timelines []hostTimeline, startUnixNs int64) {
	slices.SortFunc(timelines, func(a, b hostTimeline) int {
		return cmp.Compare(a.endTimes[len(phaseNames)-1], b.endTimes[len(phaseNames)-1])
	})
	last, typical := timelines[len(timelines)-1], timelines[:(len(timelines)*9+9)/10]
	for phase, name := range phaseNames {
		var endTimes []int64
		for _, timeline := range timelines {
			endTimes = append(endTimes, timeline.endTimes[phase]-startUnixNs)
		}
		slices.Sort(endTimes)
		var totalTime int64
		for _, timeline := range typical {
			totalTime += timeline.getDuration(phase, startUnixNs)
		}
		printFigure(fmt.Sprintf("stage %d: %s", stageNumber, name), "50%% at %.1f, 90%% at %.1f, all at %.1f; it took the first 90%% %.1f on average, and the last %.1f",
			b.getUnscaledMinutes(endTimes[(len(endTimes)-1)/2]), b.getUnscaledMinutes(endTimes[len(typical)-1]), b.getUnscaledMinutes(endTimes[len(endTimes)-1]),
			b.getUnscaledMinutes(totalTime/int64(len(typical))), b.getUnscaledMinutes(last.getDuration(phase, startUnixNs)))
	}
	printFigure(fmt.Sprintf("stage %d: the last host", stageNumber), "%s, with %d VMs", last.name, last.vmCount)
}
