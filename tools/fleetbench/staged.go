package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/simhost"
)

// The times of a real fleet, before -time-scale.
const (
	realRebootTime = 5 * time.Minute
	// A host sends 3.6 GiB/s in scenarios/full-host.yaml, which four migrations share.
	realTransferPerGibibyte   = 4 * time.Second * 10 / 36
	realRebuildBytesPerSecond = 256 << 20
	defaultHealthPeriod       = 2 * time.Minute
	crashDelay                = time.Minute
)

func (s settings) scaleTime(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) / s.timeScale)
}

func (s settings) getUnscaledMinutes(nanoseconds int64) float64 {
	return time.Duration(nanoseconds).Minutes() * s.timeScale
}

// newDefaultSetup returns a wave whose policy has every default, apart from the scaled health period.
func (s settings) newDefaultSetup(index int) waveSetup {
	return waveSetup{
		index: index, flags: []string{fmt.Sprint("--health-period=", s.scaleTime(defaultHealthPeriod))},
		transferPerGibibyte: s.scaleTime(realTransferPerGibibyte), rebootTime: s.scaleTime(realRebootTime),
	}
}

func (b *benchmark) printStages(ctx context.Context, result *waveResult) error {
	hosts, err := b.cluster.Operator.ListAllWaveHosts(ctx, &apiv1.ListWaveHostsRequest{Id: result.Id})
	if err != nil {
		return err
	}
	var drainTimes []int64
	stageHostCounts := make([]int, result.Stage.Number+1)
	for _, member := range hosts {
		drainTimes = append(drainTimes, member.SafeUnixNs-member.DrainUnixNs)
		stageHostCounts[member.Stage]++
	}
	slices.Sort(drainTimes)
	printFigure("hosts per stage", "%v", stageHostCounts[1:])
	printFigure("median drain, unscaled", "%.1f minutes", b.getUnscaledMinutes(drainTimes[len(drainTimes)/2]))
	minutes := b.getUnscaledMinutes(result.Drain.EndUnixNs - result.Drain.StartUnixNs)
	b.printTarget(minutes <= 60, "duration, unscaled", "%.1f minutes", minutes)
	return nil
}

func (b *benchmark) runCrashingWaves(ctx context.Context) error {
	for index, crashDivisor := range []int{1, 10} {
		fmt.Printf("Wave %d: the default policy, and one in %d patched hosts crashes %s after its first VM arrives\n", 5+index, crashDivisor, crashDelay)
		if err := b.runCrashingWave(ctx, b.newDefaultSetup(4+index), crashDivisor); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) runCrashingWave(ctx context.Context, setup waveSetup, crashDivisor int) error {
	var patchedNames []string
	setup.patchHost = func(h *simhost.Host) {
		if patchedNames = append(patchedNames, h.Name); rand.N(crashDivisor) == 0 {
			h.CrashAfterFirstVM(b.scaleTime(crashDelay), setup.rebootTime)
		}
	}
	result, err := b.runWave(ctx, setup)
	if err != nil {
		return err
	}
	b.printTarget(result.State == apiv1.WaveState_WAVE_STATE_HALTED && 20*len(patchedNames) <= b.getWaveHostCount(),
		"hosts patched before the halt", "%d of %d", len(patchedNames), b.getWaveHostCount())

	// The way back: end the wave, take its patched hosts out of service, and start the lost VMs.
	waveID := fmt.Sprintf("%016x", result.Id)
	time.Sleep(b.scaleTime(2*crashDelay + realRebootTime))
	if err := b.waitForAllNodes(ctx); err != nil {
		return err
	}
	wave, err := b.cluster.Operator.GetWave(ctx, &apiv1.GetWaveRequest{})
	if err != nil {
		return err
	}
	printFigure("VMs lost, and suspect hosts", "%d, %d", wave.LostVmCount, len(wave.SuspectHosts))
	for _, arguments := range [][]string{{"wave", "abort", waveID}, append([]string{"host", "cordon"}, patchedNames...), {"vm", "start-lost", "--wave", waveID}} {
		if _, err := b.runCommand(ctx, arguments...); err != nil {
			return err
		}
	}
	return nil
}
