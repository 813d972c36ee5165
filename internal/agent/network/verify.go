package network

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/handoff"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/vmm"
	"drainless/internal/vmm/precopy"
)

const (
	// convergenceTimeout exceeds twice the longest forward delay of the spanning tree protocol.
	convergenceTimeout = 70 * time.Second
	// bootProbeTimeout keeps peers that do not answer from delaying a cold start. It covers two blocked exchanges.
	bootProbeTimeout = 4 * time.Second
	// verificationInterval separates the checks of one destination, until the pause.
	verificationInterval = 250 * time.Millisecond
)

// waitUntilConverged repeats check while it returns stateConverging, and returns its last result.
func waitUntilConverged(ctx context.Context, check func() checkResult) checkResult {
	ctx, cancel := context.WithTimeout(ctx, convergenceTimeout)
	defer cancel()
	for {
		if result := check(); result.State != stateConverging || clock.Sleep(ctx, verificationInterval) != nil {
			return result
		}
	}
}

// verifyForBoot returns an error if a guest that boots now would lack its network. A suspect
// network does not stop it, because the other host of the failing path is suspect too.
func (p *guestPort) verifyForBoot(ctx context.Context) error {
	result := waitUntilConverged(ctx, func() checkResult { return p.inspectForGuest(ctx).checkResult })
	if s := p.driver.segments[p.getNetworkName()]; s != nil && !result.isFault() {
		ctx, cancel := context.WithTimeout(ctx, bootProbeTimeout)
		defer cancel()
		s.checkPeers(ctx, false)
		result = s.getCheckResult()
	}
	if result.isFault() && result.State != stateSuspect {
		return p.newFaultError(p.driver.config.Host, result)
	}
	return nil
}

func (p *guestPort) newFaultError(host string, result checkResult) error {
	return fmt.Errorf("network %s does not work on %s: %s", p.getNetworkName(), host, result.Reason)
}

// probeScope says which probes a check of a destination sends. The destination always inspects its own port.
type probeScope uint8

const (
	noProbes probeScope = iota
	unicastProbes
	allProbes
)

// checkDestination returns whether the NIC would have its network on the destination of command.
func (p *guestPort) checkDestination(ctx context.Context, command *nodepb.StartAttempt, scope probeScope) (checkResult, error) {
	local, _ := p.inspectNetwork()
	isSourceFaulty := local.isFault() || p.isDisconnected.Load()
	if scope == noProbes {
		local.port = nil
	}
	// The guest's own tap keeps its MTU when the bridge fails.
	if link, err := getLinkByName(p.tapName); err == nil && local.MTU == 0 && local.isFault() {
		local.MTU = link.Attrs().MTU
	}
	peer := &nodepb.NetworkPeer{Network: p.getNetworkName(), Host: command.Destination, Address: command.DestinationAddress}
	result, err := p.driver.probePeer(ctx, local, peer, probeRequest{
		VMID: command.Assignment.Spec.Id, AttemptID: command.Assignment.AttemptId, NICIndex: uint8(p.index),
		NeedsOtherPath: scope != noProbes, skipsBroadcast: scope != allProbes, IsSourceFaulty: isSourceFaulty,
	})
	if err != nil {
		return checkResult{}, fmt.Errorf("check network %s on %s: %w", peer.Network, peer.Host, err)
	}
	remote := result.remote
	judgement := classifySide(remote, result.local, result.path)
	switch {
	case judgement.State == stateBroken:
	case remote.MTU != 0 && remote.MTU < local.MTU:
		judgement = newCheckResult(stateBroken, "its MTU is %d, expected at least the %d of %s", remote.MTU, local.MTU, result.local.host)
	case local.State == stateConverging && local.HasUplink && remote.ProbeAddress != [6]byte{}:
		judgement = local.checkResult // This agent has just started, and its probe port is about to forward.
	}
	return judgement, nil
}

// refuseDestination returns nil unless result is a fault, which counts against the destination if it is certainly there.
func (p *guestPort) refuseDestination(command *nodepb.StartAttempt, result checkResult) error {
	switch {
	case !result.isFault():
		return nil
	case result.State == stateSuspect:
		return attributeToLink(p.newFaultError(command.Destination, result))
	}
	return handoff.AttributeError(handoff.SideDestination, p.newFaultError(command.Destination, result))
}

func attributeToLink(err error) error {
	return handoff.AttributeError(apiv1.FailureSide_FAILURE_SIDE_UNSPECIFIED, err)
}

// verifyDestination precedes pre-copy, and returns the ports whose network is proven to work on the destination.
func (i *instance) verifyDestination(ctx context.Context, stream vmm.Stream, command *nodepb.StartAttempt) (verifiedPorts []*guestPort, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	results := make([]checkResult, len(i.ports))
	for index, port := range i.ports {
		group.Go(func() (err error) {
			results[index] = waitUntilConverged(ctx, func() (result checkResult) {
				result, err = port.checkDestination(ctx, command, allProbes)
				return result
			})
			if err != nil {
				return attributeToLink(err)
			}
			return port.refuseDestination(command, results[index])
		})
	}
	if err := keepStreamAlive(stream, group.Wait); err != nil {
		return nil, err
	}
	for index, port := range i.ports {
		if results[index].State == stateVerified {
			verifiedPorts = append(verifiedPorts, port)
		}
	}
	return verifiedPorts, nil
}

// keepStreamAlive returns the result of wait, or the error of stream if that fails first.
func keepStreamAlive(stream vmm.Stream, wait func() error) error {
	result := make(chan error, 1)
	go func() { result <- wait() }()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(precopy.KeepaliveInterval):
			if _, err := stream.WaitForChunkAck(); err != nil {
				return err
			}
		}
	}
}

// watchedStream ends the checks of the destination when the pause begins.
type watchedStream struct {
	vmm.Stream
	// endChecks also ends the pre-copy if cause is not nil. Only its first call has an effect.
	endChecks func(cause error)
	// checkOnce checks the destination at its first call.
	checkOnce func() error
}

// WaitForPausePermission checks the destination after a barrier, which may have held the attempt for long.
func (s watchedStream) WaitForPausePermission(timeout time.Duration) (barrierTime time.Time, isPermitted bool, err error) {
	if barrierTime, isPermitted, err = s.Stream.WaitForPausePermission(timeout); err == nil && isPermitted && !barrierTime.IsZero() {
		err = s.checkOnce()
	}
	return barrierTime, isPermitted, err
}

func (s watchedStream) BeginPause() error {
	s.endChecks(nil)
	return s.Stream.BeginPause()
}

// migrateWhileVerified ends the pre-copy if a NIC loses its network on the destination. Only verifiedPorts repeat their probes.
func (i *instance) migrateWhileVerified(ctx context.Context, stream vmm.Stream, options vmm.MigrationOptions, verifiedPorts []*guestPort) error {
	checkCtx, cancelChecks := context.WithCancel(ctx)
	// The VMM may use precopyCtx until the attempt ends, and ctx with it.
	precopyCtx, cancelPrecopy := context.WithCancelCause(ctx)
	var once sync.Once
	var refusal error
	endChecks := func(cause error) {
		once.Do(func() {
			if cancelChecks(); cause != nil {
				refusal = cause
				cancelPrecopy(cause)
			}
		})
	}
	checkPorts := func() error {
		for _, port := range i.ports {
			scope := noProbes
			if slices.Contains(verifiedPorts, port) {
				scope = unicastProbes
			}
			result, _ := port.checkDestination(checkCtx, options.Command, scope) // The pre-copy finds a failed link by itself.
			if err := port.refuseDestination(options.Command, result); err != nil {
				return err
			}
		}
		return nil
	}
	go func() {
		for clock.Sleep(checkCtx, verificationInterval) == nil {
			if err := checkPorts(); err != nil {
				endChecks(err)
			}
		}
	}()
	err := i.Instance.Migrate(precopyCtx, watchedStream{Stream: stream, endChecks: endChecks, checkOnce: sync.OnceValue(checkPorts)}, options)
	if endChecks(nil); refusal != nil {
		return refusal
	}
	return err
}
