package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"drainless/internal/platform/clock"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/bench/inject"
	"drainless/internal/testing/bench/machine"
)

const (
	monitorInterval = 200 * time.Millisecond
	// briefCallTimeout bounds the calls that a run can do without.
	briefCallTimeout = 5 * time.Second
)

// member is one machine of a run.
type member struct {
	machine.Machine
	address string
	nodes   []inject.Node

	// The fleet's mutex guards these.
	status       *benchpb.MachineStatus
	restartCount int
	// clockOffset is how far the machine's wall clock is ahead of machine 0's, from
	// the call with the shortest round trip.
	clockOffset, roundTrip time.Duration
}

// fleet is machine 0's view of all machines, itself included.
type fleet struct {
	local   *machine.Local
	remotes []*machine.Remote
	members []*member
	// owners has the machine of each node, by name.
	owners map[string]*member

	mutex sync.Mutex
}

// startFleet starts machine 0's nodes. After a successful call the caller must call stop.
func startFleet(config machine.Config, runID uint64) (*fleet, error) {
	local, err := machine.StartLocal(config, runID)
	if err != nil {
		return nil, err
	}
	machines := &fleet{
		local: local, members: []*member{{Machine: local, address: "localhost"}},
		owners: map[string]*member{},
	}
	for _, node := range local.Cluster.Plan.Nodes {
		machines.owners[node.Name] = machines.members[0]
	}
	if layout := config.Layout; layout != nil {
		machines.members[0].address = layout.Addresses[0]
		for index := 1; index < len(layout.Addresses); index++ {
			remote, err := machine.NewRemote(local, layout, index, runID)
			if err != nil {
				return nil, errors.Join(err, local.Stop(false))
			}
			machines.remotes = append(machines.remotes, remote)
			machines.members = append(machines.members, &member{Machine: remote, address: layout.Addresses[index]})
		}
		for _, node := range layout.Plan.Nodes {
			machines.owners[node.Name] = machines.members[layout.GetOwner(node)]
		}
	}
	for _, node := range local.Cluster.Plan.Nodes {
		owner := machines.owners[node.Name]
		owner.nodes = append(owner.nodes, inject.Node{Role: node.Role, Name: node.Name})
	}
	return machines, nil
}

// forEachMember calls action for all machines concurrently.
func (machines *fleet) forEachMember(action func(index int, target *member) error) error {
	errs := make([]error, len(machines.members))
	var calls sync.WaitGroup
	for index, target := range machines.members {
		calls.Go(func() { errs[index] = action(index, target) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

// refreshStatus reports whether the machine was restarted since the previous call.
func (machines *fleet) refreshStatus(ctx context.Context, target *member) (hasRestarted bool, err error) {
	sendTime := time.Now()
	status, err := target.GetStatus(ctx, false)
	if err != nil {
		return false, err
	}
	roundTrip := time.Since(sendTime)
	machines.mutex.Lock()
	defer machines.mutex.Unlock()
	if target.status == nil || roundTrip < target.roundTrip {
		target.roundTrip = roundTrip
		if target != machines.members[0] {
			target.clockOffset = time.Unix(0, status.UnixNs).Sub(sendTime.Add(roundTrip / 2))
		}
	}
	if hasRestarted = target.status != nil && target.status.SessionId != status.SessionId; hasRestarted {
		target.restartCount++
	}
	target.status = status
	return hasRestarted, nil
}

func (machines *fleet) getClockOffset(target *member) time.Duration {
	machines.mutex.Lock()
	defer machines.mutex.Unlock()
	return target.clockOffset
}

// waitForMembers returns once every machine has started its nodes.
func (machines *fleet) waitForMembers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, machine.SilenceTimeout)
	defer cancel()
	return machines.forEachMember(func(_ int, target *member) error {
		_, err := machines.refreshStatus(ctx, target)
		if err != nil {
			cancel()
		}
		return err
	})
}

// monitorMembers polls every machine until ctx ends, which also lets a restarted
// one join the run again.
func (machines *fleet) monitorMembers(ctx context.Context, onRestart func(index int, nodes []inject.Node)) {
	_ = machines.forEachMember(func(index int, target *member) error {
		for clock.Sleep(ctx, monitorInterval) == nil {
			// An unreachable machine shows in the stage that needs it.
			if hasRestarted, _ := machines.refreshStatus(ctx, target); hasRestarted {
				onRestart(index, target.nodes)
			}
		}
		return nil
	})
}

// sampleCPUTime returns the CPU time so far, by session and role, of the machines that answer.
func (machines *fleet) sampleCPUTime(ctx context.Context) map[uint64]map[string]int64 {
	ctx, cancel := context.WithTimeout(ctx, briefCallTimeout)
	defer cancel()
	samples := map[uint64]map[string]int64{}
	_ = machines.forEachMember(func(_ int, target *member) error {
		if status, err := target.GetStatus(ctx, true); err == nil {
			machines.mutex.Lock()
			defer machines.mutex.Unlock()
			samples[status.SessionId] = status.CpuNs
		}
		return nil
	})
	return samples
}

// collectHistories stops all nodes and brings their records to machine 0.
func (machines *fleet) collectHistories(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, machine.SilenceTimeout)
	defer cancel()
	return machines.forEachMember(func(index int, target *member) error {
		if err := target.CollectHistory(ctx); err != nil {
			return fmt.Errorf("collect the history of machine %d: %w", index, err)
		}
		return nil
	})
}

// stop ends the commands of the machines that answer, and machine 0's nodes.
func (machines *fleet) stop(hasPassed, keepLogs bool) error {
	ctx, cancel := context.WithTimeout(context.Background(), briefCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, remote := range machines.remotes {
		// A machine that misses this call stops by itself after machine.SilenceTimeout.
		calls.Go(func() { _ = remote.EndRun(ctx, hasPassed) })
	}
	return machines.local.Stop(keepLogs)
}
