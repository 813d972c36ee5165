package network

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
)

const (
	// inspectionInterval separates two readings of a bridge or a tap.
	inspectionInterval = 500 * time.Millisecond
	// These separate a host's probes to its peers. Probes that do not cross are flooded to the guests' taps.
	verifiedProbeInterval   = 10 * time.Second
	faultProbeInterval      = 2 * time.Second
	unverifiedProbeInterval = time.Minute
	// broadcastProbeInterval is longer than verifiedProbeInterval, because a broadcast reaches every guest.
	broadcastProbeInterval = 45 * time.Second
)

// toValidText makes text, which may have an interface's name, a valid protobuf string.
func toValidText(text string) string { return strings.ToValidUTF8(text, "?") }

// Run keeps the statuses of the networks current until ctx ends, and then removes the probe ports.
func (d *Driver) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for _, s := range d.segments {
		group.Go(func() { s.runPeerChecks(ctx) })
	}
	for previous := (&nodepb.NetworkReport{}); ctx.Err() == nil; {
		for _, s := range d.segments {
			s.inspectBridge()
		}
		if report := (&nodepb.NetworkReport{Statuses: d.ListStatuses()}); d.needsPeers.Swap(false) || !proto.Equal(report, previous) {
			previous = report
			d.config.ReportNetworks()
		}
		_ = clock.Sleep(ctx, inspectionInterval) // The loop's condition has its error.
		d.inspectProgramSegments(ctx)
	}
}

// inspectProgramSegments closes those whose bridge is gone, since a program may create one for each VM.
func (d *Driver) inspectProgramSegments(ctx context.Context) {
	for _, value := range d.programSegments.Range {
		s := value.(*segment)
		if _, err := getBridge(s.bridgeName); errors.Is(err, unix.ENODEV) || ctx.Err() != nil {
			d.programSegments.Delete(s.bridgeName)
			s.close()
		} else {
			s.inspectBridge()
		}
	}
}

func (s *segment) runPeerChecks(ctx context.Context) {
	defer s.close()
	var lastTime, lastBroadcastTime time.Time
	var lacksAnswer bool
	for clock.Sleep(ctx, inspectionInterval) == nil {
		state, interval := s.getStatus().State, faultProbeInterval
		switch {
		case state == stateVerified || state == stateUnverified && lacksAnswer:
			interval = verifiedProbeInterval
		case state == stateUnverified:
			interval = unverifiedProbeInterval
		}
		s.mutex.Lock()
		hasChanged := s.needsPeerCheck
		s.needsPeerCheck = false
		s.mutex.Unlock()
		if hasChanged || time.Since(lastTime) >= interval {
			skipsBroadcast := state == stateVerified && time.Since(lastBroadcastTime) < broadcastProbeInterval
			lacksAnswer = len(s.checkPeers(ctx, skipsBroadcast)) == 0
			if lastTime = time.Now(); !skipsBroadcast {
				lastBroadcastTime = lastTime
			}
		}
	}
}

// SetPeers replaces the hosts with which this one exchanges probes.
func (d *Driver) SetPeers(peers []*nodepb.NetworkPeer) {
	for name, s := range d.segments {
		selected := slices.DeleteFunc(slices.Clone(peers), func(peer *nodepb.NetworkPeer) bool { return peer.Network != name })
		s.mutex.Lock()
		if !slices.EqualFunc(selected, s.peers, func(a, b *nodepb.NetworkPeer) bool { return proto.Equal(a, b) }) {
			s.peers, s.needsPeerCheck = selected, true
		}
		s.mutex.Unlock()
	}
}

// ListStatuses returns the latest status of each network, ordered by name.
func (d *Driver) ListStatuses() (statuses []*apiv1.NetworkStatus) {
	for _, name := range slices.Sorted(maps.Keys(d.config.Networks)) {
		if s := d.segments[name]; s != nil {
			statuses = append(statuses, s.getStatus())
		} else {
			statuses = append(statuses, &apiv1.NetworkStatus{Name: name, State: stateUnverified, Reason: "a program connects it, so only each guest's port is checked"})
		}
	}
	return statuses
}

// CheckNetworks probes the networks of previousStatuses, and returns an error if one has become worse.
func (d *Driver) CheckNetworks(ctx context.Context, previousStatuses []*apiv1.NetworkStatus) error {
	if len(d.config.Networks) > 0 {
		if err := checkSampleTap(); err != nil {
			return fmt.Errorf("%s could not give a guest its tap: %w", d.config.Host, err)
		}
	}
	var group errgroup.Group
	for _, previous := range previousStatuses {
		group.Go(func() error {
			if err := d.checkNetwork(ctx, previous); err != nil {
				return fmt.Errorf("network %s on %s: %w", previous.Name, d.config.Host, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func checkSampleTap() error {
	device, err := createTap("dlcheck%d")
	if err != nil {
		return err
	}
	return errors.Join(addGuestHooks(device.link), device.file.Close())
}

func (d *Driver) checkNetwork(ctx context.Context, previous *apiv1.NetworkStatus) error {
	if _, exists := d.config.Networks[previous.Name]; !exists {
		return errors.New("the agent no longer has this --network")
	}
	s := d.segments[previous.Name]
	if s == nil {
		return nil
	}
	waitUntilConverged(ctx, func() checkResult { return s.inspectBridge().checkResult })
	results := s.checkPeers(ctx, false)
	for previous.State == stateVerified && getBestPath(results) == pathUnknown && len(s.listPeers()) > 0 && !s.getCheckResult().isFault() {
		if clock.Sleep(ctx, inspectionInterval) != nil {
			return errors.New("no other host has answered a probe, so the network is not verified as it was before the patch")
		}
		results = s.checkPeers(ctx, false)
	}
	switch path, current := getPathAfterPatch(results), s.getStatus(); {
	case current.State > max(previous.State, stateVerified):
		return errors.New(current.Reason)
	case previous.HasUplink && !current.HasUplink:
		return fmt.Errorf("bridge %s has no uplink, and had one before the patch", s.bridgeName)
	case current.Mtu < previous.Mtu:
		return fmt.Errorf("the MTU is %d, and was %d before the patch", current.Mtu, previous.Mtu)
	case previous.State == stateVerified && path != pathUnknown && path != pathComplete:
		return fmt.Errorf("%s, unlike before the patch", cmp.Or(current.Reason, path.String()+" to a host in service"))
	}
	return nil
}

// getPathAfterPatch counts hosts with the same patch, which can reach each other, only if no other host has exchanged probes.
// A cordoned host without the patch counts too, unless a host in service reaches another and so shows where the guests are.
func getPathAfterPatch(results []evidence) pathQuality {
	references := selectUncordoned(results)
	if !slices.ContainsFunc(references, func(result evidence) bool { return result.remote.otherPath == pathComplete }) {
		references = slices.DeleteFunc(slices.Clone(results), func(result evidence) bool { return result.isCordoned && !result.isUnpatched })
	}
	return cmp.Or(getBestPath(references), getBestPath(results))
}
