package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"golang.org/x/time/rate"

	"drainless/internal/platform/clock"
)

// The stored members decide the quorum, and --etcd-cluster only says where they are. A new
// member joins as a learner and votes once it has caught up, so a failed join costs nothing.

const maxLearnerCount = 4

var (
	errStopped          = errors.New("etcd stopped before it joined its cluster")
	errForeignDirectory = errors.New("the data directory belongs to another cluster than --etcd-cluster")
)

// listPeers yields the name and address of each other member of --etcd-cluster.
func listPeers(config MemberConfig, peerAddresses map[string]string) iter.Seq2[string, string] {
	peers := maps.Clone(peerAddresses)
	delete(peers, config.Credentials.Identity().Name)
	return maps.All(peers)
}

func getPeerAddress(peerURLs []string) string { return strings.TrimPrefix(peerURLs[0], "https://") }

// getName also names a member that has not started yet.
func (m *Member) getName(member *membership.Member) string {
	for name, address := range m.peerAddresses {
		if member.Name == "" && slices.Contains(member.PeerURLs, formatURL(address)) {
			return name
		}
	}
	return cmp.Or(member.Name, member.PeerURLs[0])
}

// ListNames returns the sorted names of the stored voters, or none for a nil Member.
func (m *Member) ListNames() (names []string) {
	if m == nil {
		return nil
	}
	for _, member := range m.etcd.Server.Cluster().Members() {
		if !member.IsLearner {
			names = append(names, m.getName(member))
		}
	}
	slices.Sort(names)
	return names
}

// isRunning reports whether etcd answers at the stored address of member.
func (m *Member) isRunning(ctx context.Context, member *membership.Member) bool {
	if member.ID == m.etcd.Server.MemberID() {
		return true
	}
	members, err := fetchMembers(ctx, m.config.Credentials, m.getName(member), getPeerAddress(member.PeerURLs))
	return err == nil && len(members) > 0
}

// waitUntilReady returns once the member votes in a cluster that has a quorum, and is the one that --etcd-cluster names.
// It answers callers with the cause meanwhile.
func (m *Member) waitUntilReady(ctx context.Context, wait *startWait) error {
	defer wait.close()
	server, warning := m.etcd.Server, rate.Sometimes{Interval: commitTimeout}
	warning.Do(func() {})
	for ctx.Err() == nil {
		var cause error
		select {
		case <-server.StopNotify():
			return errStopped
		case <-server.ReadyNotify():
			if cause = m.completeJoin(ctx); cause == nil || errors.Is(cause, errForeignDirectory) {
				return cause
			}
			_ = clock.Sleep(ctx, retryDelay)
		case <-time.After(retryDelay):
			cause = fmt.Errorf("no quorum of the stored members answers: %s", m.describeMembers())
		}
		warning.Do(func() { m.config.Logger.Warn("waiting for the other members of etcd", "cause", cause) })
		if len(m.peerAddresses) > 1 {
			if err := wait.serveCause(cause); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (m *Member) describeMembers() string {
	var entries []string
	for _, member := range m.etcd.Server.Cluster().Members() {
		entries = append(entries, m.getName(member)+"="+getPeerAddress(member.PeerURLs))
	}
	slices.Sort(entries)
	return strings.Join(entries, ",")
}

// completeJoin returns why the member, which has a quorum, may not serve yet.
func (m *Member) completeJoin(ctx context.Context) error {
	server := m.etcd.Server
	own, voterNames := server.Cluster().Member(server.MemberID()), m.ListNames()
	if own == nil {
		return errors.New("this member was removed")
	}
	for name, address := range listPeers(m.config, m.peerAddresses) {
		if slices.Contains(voterNames, name) {
			continue
		}
		members, err := fetchMembers(ctx, m.config.Credentials, name, address)
		isOwn := func(member peerMember) bool { return member.ID == uint64(own.ID) && member.Name == own.Name }
		if len(members) > 0 && !own.IsLearner && !slices.ContainsFunc(members, isOwn) {
			return m.newForeignDirectoryError(ctx, name)
		}
		// A single member may be a reinstalled controller that was started without --etcd-cluster.
		if err != nil && len(server.Cluster().Members()) == 1 {
			return fmt.Errorf("the data directory is that of a single controller; start %s with an empty one, or remove --etcd-cluster: %w", name, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if own.IsLearner {
		return cmp.Or(m.promoteLearners(ctx), errors.New("this member is a learner; an even number of voters waits for the next new controller to start"))
	}
	if ownURL := formatURL(m.peerAddresses[own.Name]); len(m.peerAddresses) > 1 && !slices.Contains(own.PeerURLs, ownURL) {
		if _, err := m.Client.MemberUpdate(ctx, uint64(own.ID), []string{ownURL}); err != nil {
			return fmt.Errorf("store this member's new address: %w", err)
		}
	}
	if !slices.Equal(voterNames, slices.Sorted(maps.Keys(m.peerAddresses))) {
		m.config.Logger.Warn("--etcd-cluster differs from the stored members, which decide the quorum", "members", m.describeMembers())
	}
	return nil
}

// newForeignDirectoryError advises which of two clusters to discard. The controller peerName is in the other one.
func (m *Member) newForeignDirectoryError(ctx context.Context, peerName string) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	disks, err := m.Client.Get(ctx, keyPrefix+diskKeyPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithSerializable())
	if err != nil {
		return err
	}
	remedy := fmt.Sprintf("it has no disk, so to join that one, move %s away", getEtcdDirectory(m.config))
	if disks.Count > 0 {
		remedy = fmt.Sprintf("it has the records of %d disks, so move the etcd directory of %s away, unless that one has this cluster's records", disks.Count, peerName)
	}
	return fmt.Errorf("%w: its members are %s, and %s is in another; %s", errForeignDirectory, m.describeMembers(), peerName, remedy)
}

// followMovedMembers stores the address at which a member now runs. One that needs a copy of the
// database cannot do that itself, because etcd sends the copy to the stored address.
func (m *Member) followMovedMembers(ctx context.Context) {
	for _, member := range m.etcd.Server.Cluster().Members() {
		address := m.peerAddresses[member.Name]
		if address == "" || address == getPeerAddress(member.PeerURLs) || m.isRunning(ctx, member) {
			continue
		}
		members, _ := fetchMembers(ctx, m.config.Credentials, member.Name, address)
		if slices.ContainsFunc(members, func(other peerMember) bool { return other.ID == uint64(member.ID) }) {
			_, _ = m.Client.MemberUpdate(ctx, uint64(member.ID), []string{formatURL(address)}) // The next round repeats it.
		}
	}
}

// promoteLearners lets each learner that has caught up vote. One more voter than an odd
// number only raises the quorum, so that step waits until the next one can follow.
func (m *Member) promoteLearners(ctx context.Context) error {
	learners := slices.DeleteFunc(m.etcd.Server.Cluster().Members(), func(member *membership.Member) bool {
		return !member.IsLearner || member.Name == "" || !m.isRunning(ctx, member)
	})
	if len(learners) == 0 {
		return nil
	}
	if voterCount := len(m.ListNames()); voterCount%2 == 1 && len(learners) == 1 && voterCount+1 < len(m.peerAddresses) {
		return nil
	}
	_, err := m.Client.MemberPromote(ctx, uint64(learners[0].ID))
	return err
}

// ReplaceMember gives the controller with name, whose data directory is empty, a new identity as a learner.
func (m *Member) ReplaceMember(ctx context.Context, name string) error {
	m.replacementMutex.Lock()
	defer m.replacementMutex.Unlock()
	address, ok := m.peerAddresses[name]
	if !ok || name == m.etcd.Config().Name {
		return fmt.Errorf("%q is not another member of --etcd-cluster on %s", name, m.etcd.Config().Name)
	}
	// Only the process at the member's own address can say that its data is gone.
	if members, err := fetchMembers(ctx, m.config.Credentials, name, address); err != nil {
		return fmt.Errorf("ask %s at %s whether it is empty: %w", name, address, err)
	} else if len(members) > 0 {
		return fmt.Errorf("the etcd member of %s is running at %s", name, address)
	}
	var replaced []*membership.Member
	var voterCount, runningCount int
	for _, member := range m.etcd.Server.Cluster().Members() {
		isRunning := m.isRunning(ctx, member)
		switch memberName := m.getName(member); {
		case memberName == name && isRunning:
			return fmt.Errorf("the etcd member of %s is still running at %s; stop it", name, getPeerAddress(member.PeerURLs))
		case memberName == name || slices.Contains(member.PeerURLs, formatURL(address)):
			replaced = append(replaced, member)
		case m.peerAddresses[memberName] == "" && !isRunning:
			replaced = append(replaced, member) // The new controller has another name than the one that it replaces.
		case !member.IsLearner:
			if voterCount++; isRunning {
				runningCount++
			}
		}
	}
	if runningCount <= voterCount/2 {
		return fmt.Errorf("only %d of the other %d members are running; start the others first", runningCount, voterCount)
	}
	for _, member := range replaced {
		if _, err := m.Client.MemberRemove(ctx, uint64(member.ID)); err != nil {
			return err
		}
	}
	_, err := m.Client.MemberAddAsLearner(ctx, []string{formatURL(address)})
	return err
}
