// This example patches hosts in a wave, with a program that needs no reboot. See docs/api.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/client"
)

func main() {
	program := flag.String("patch", "", "program to run for each safe host, with the host's name as its argument")
	healthPeriod := flag.Float64("health-seconds", 120, "how long a patched host must stay healthy")
	flag.Parse()
	if *program == "" || flag.NArg() == 0 {
		log.Fatal("usage: --patch PROGRAM [--health-seconds N] HOST...")
	}
	policy := &apiv1.WavePolicy{NeedsAcknowledgement: true, SkipsReboot: true, HealthPeriodNs: int64(*healthPeriod * 1e9)}
	if err := runWave(context.Background(), &apiv1.StartWaveRequest{Names: flag.Args(), Policy: policy}, *program); err != nil {
		log.Fatal(err)
	}
}

func runWave(ctx context.Context, request *apiv1.StartWaveRequest, program string) error {
	operator, err := client.New(strings.Split(os.Getenv("DRAINLESS_CONTROLLERS"), ","), os.Getenv("DRAINLESS_PKI_DIRECTORY"))
	if err != nil {
		return err
	}
	defer operator.Close()
	plan, err := operator.PlanWave(ctx, &apiv1.PlanWaveRequest{Wave: request})
	if err != nil {
		return err
	} else if plan.BlockerCount > 0 {
		return fmt.Errorf("no plan found: %v", plan.Blockers)
	}
	wave, err := operator.StartWave(ctx, request)
	for err == nil && (wave.State == apiv1.WaveState_WAVE_STATE_RUNNING || wave.State == apiv1.WaveState_WAVE_STATE_PAUSED) {
		time.Sleep(200 * time.Millisecond)
		if err = patchSafeHost(ctx, operator, wave.Id, program); err == nil {
			wave, err = operator.GetWave(ctx, &apiv1.GetWaveRequest{Id: wave.Id})
		}
	}
	if err != nil {
		return err
	}
	fmt.Printf("%d of %d hosts are done\n", wave.DoneCount, wave.Drain.HostCount)
	if wave.State != apiv1.WaveState_WAVE_STATE_FINISHED || wave.DoneCount < wave.Drain.HostCount || wave.LostVmCount+wave.Drain.BrokenNetworkCount > 0 {
		return errors.New("the wave has not succeeded; see 'drainless wave report'")
	}
	return nil
}

func patchSafeHost(ctx context.Context, operator *client.Client, waveID uint64, program string) error {
	claim := &apiv1.ClaimWaveHostsRequest{RequestId: rand.Uint64(), Id: waveID, MaxCount: 1}
	claimed, err := operator.ClaimWaveHosts(ctx, claim)
	if err != nil || len(claimed.Names) == 0 {
		return err
	}
	acknowledgement := &apiv1.AcknowledgePatchRequest{Id: waveID, Names: claimed.Names, ClaimId: claim.RequestId}
	patch := exec.CommandContext(ctx, program, claimed.Names[0])
	patch.Stdout, patch.Stderr = os.Stdout, os.Stderr
	if err := patch.Run(); err != nil {
		acknowledgement.Failure = err.Error()
	}
	_, err = operator.AcknowledgePatch(ctx, acknowledgement)
	return err
}
