package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/cluster"
)

const (
	vmName       = "guest"
	pollInterval = 5 * time.Millisecond
	exitTimeout  = time.Minute
)

// drainlessSystem is a cluster with default settings.
type drainlessSystem struct {
	*cluster.Cluster
	source, destination *cluster.Node
}

func startDrainless(ctx context.Context, o *options, directory string) (system, error) {
	binary := filepath.Join(o.binDirectory, "drainless")
	started, err := cluster.Start(cluster.Config{
		Size: cluster.Size{HostCount: 2, StoreCount: 3, ControllerCount: 1}, Directory: directory, Binary: binary,
		VMMPaths: []string{filepath.Dir(o.qemuBinary)},
		Flags:    map[pki.Role][]string{pki.RoleHost: {"--qemu-binary=" + o.qemuBinary, "--image-directory=" + o.getGuestDirectory()}},
	})
	if err != nil {
		return nil, err
	}
	if err := started.WaitUntilReady(ctx); err != nil {
		return nil, errors.Join(err, started.Stop())
	}
	hosts := started.GetNodes(pki.RoleHost)
	if output, err := exec.CommandContext(ctx, binary, "vm", "create", vmName, "--vmm=qemu", "--accelerator=tcg",
		"--kernel=vmlinuz", "--initrd=initrd", "--kernel-command-line="+kernelCommandLine, "--host="+hosts[0].Name, fmt.Sprintf("--memory=%dGiB", o.memoryGiB),
		"--controllers="+strings.Join(started.Plan.GetControllerAddresses(), ","), "--pki-directory="+cluster.GetOperatorDirectory(directory),
	).CombinedOutput(); err != nil {
		return nil, errors.Join(fmt.Errorf("vm create: %w: %s", err, output), started.Stop())
	}
	return &drainlessSystem{started, hosts[0], hosts[1]}, nil
}

func (s *drainlessSystem) stop() error { return s.Stop() }

func (s *drainlessSystem) readConsole(ctx context.Context) ([]byte, error) {
	status, err := s.Operator.ControlGuest(ctx, &apiv1.ControlGuestRequest{Name: vmName, Action: apiv1.GuestAction_GUEST_ACTION_READ_CONSOLE})
	return status.GetConsole(), err
}

// getPID waits for the exit of a source's QEMU.
func (s *drainlessSystem) getPID() (int, error) {
	for deadline := time.Now().Add(exitTimeout); ; time.Sleep(pollInterval) {
		if pids, err := s.ListGuestPIDs(); len(pids) == 1 {
			return pids[0], nil
		} else if err != nil || time.Now().After(deadline) {
			return 0, errors.Join(fmt.Errorf("%d VMM processes exist, expected 1", len(pids)), err)
		}
	}
}

// migrateGuest measures from the operator's request to its reply. The CPU times include the agents and the vCPUs.
func (s *drainlessSystem) migrateGuest(ctx context.Context) (r result, err error) {
	sourcePID, err := s.getPID()
	if err != nil {
		return r, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lastCPUTime := make(chan time.Duration, 1)
	go func() {
		var last time.Duration
		for current := getCPUTime(sourcePID); current > 0 && clock.Sleep(ctx, pollInterval) == nil; current = getCPUTime(sourcePID) {
			last = current
		}
		lastCPUTime <- last
	}()
	r.sourceCPUTime, r.destinationCPUTime = -getCPUTime(sourcePID)-getCPUTime(s.source.GetPID()), -getCPUTime(s.destination.GetPID())
	startTime := time.Now()
	response, err := s.Operator.MigrateVm(ctx, &apiv1.MigrateVmRequest{RequestId: rand.Uint64(), Name: vmName, Destination: s.destination.Name, Wait: true})
	if r.duration = time.Since(startTime); err != nil {
		return r, err
	}
	destinationPID, err := s.getPID()
	if err != nil {
		return r, err
	}
	r.sourceCPUTime += getCPUTime(s.source.GetPID())
	r.destinationCPUTime += getCPUTime(destinationPID) + getCPUTime(s.destination.GetPID())
	s.source, s.destination = s.destination, s.source
	metrics := response.Attempts[len(response.Attempts)-1].Result.GetMetrics()
	r.detail = fmt.Sprintf("attempts %d, rounds %d, pause %.0f ms, throttle %.2f", len(response.Attempts), metrics.PrecopyRoundCount, float64(metrics.PauseNs)/1e6, metrics.MaxThrottle)
	cancel()
	r.sourceCPUTime += <-lastCPUTime
	return r, nil
}
