package etcd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"

	"drainless/internal/controller/relay"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
)

// A Raft member that has lost part of its log must not vote under its old
// identity. A controller with an empty data directory therefore asks its peers
// whether it was a member, and if so has them replace it before it starts.

const (
	// membersPath is where an etcd peer port lists the members.
	membersPath     = "/members"
	maxMembersBytes = 1 << 20
	peerTimeout     = 2 * time.Second
	// rolledBackFile marks a data directory whose log is shorter than the leader
	// remembers, or whose member has been replaced.
	rolledBackFile = "rolled-back"
)

// peerMember is an element of the list at membersPath.
type peerMember struct {
	ID         uint64   `json:"id"`
	Name       string   `json:"name"`
	PeerURLs   []string `json:"peerURLs"`
	ClientURLs []string `json:"clientURLs"`
	IsLearner  bool     `json:"isLearner"`
}

// markRolledBack makes the next prepareToJoin discard the member's data.
func markRolledBack(config MemberConfig) error {
	return os.WriteFile(filepath.Join(getEtcdDirectory(config), rolledBackFile), nil, 0o600)
}

// isMemberReplaced reports whether a peer answers and none lists memberID.
// It explains why etcd has stopped by itself: peers reject a removed member for
// good, and a data directory from before a replacement holds such a member.
func isMemberReplaced(ctx context.Context, config MemberConfig, peerAddresses map[string]string, memberID uint64) bool {
	isReplaced := false
	for name, address := range peerAddresses {
		if name == config.Credentials.Identity().Name {
			continue
		}
		if members, err := fetchMembers(ctx, config.Credentials, name, address); err == nil && len(members) > 0 {
			if slices.ContainsFunc(members, func(member peerMember) bool { return member.ID == memberID }) {
				return false
			}
			isReplaced = true
		}
	}
	return isReplaced
}

// prepareToJoin returns once etcd may start, and sets the cluster with which it must.
// admittedID is zero unless the peers have given this member a new identity. resumed is the result of waitUntilVoteIsSafe.
func prepareToJoin(ctx context.Context, config MemberConfig, peerAddresses map[string]string, etcdConfig *embed.Config) (admittedID uint64, resumed *stopRecord, err error) {
	directory := getEtcdDirectory(config)
	markerPath := filepath.Join(directory, rolledBackFile)
	if _, err := os.Stat(markerPath); err == nil {
		config.Logger.Warn("the etcd member was rolled back; discarding it and joining again", "directory", directory)
		if err := errors.Join(os.RemoveAll(datadir.ToMemberDir(directory)), os.Remove(markerPath)); err != nil {
			return 0, nil, err
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, nil, err
	}
	isEmpty, state := !wal.Exist(datadir.ToWALDir(directory)), readMemberState(config)
	wait := newStartWait(config)
	defer wait.close()
	releasePeerAddress, err := holdPeerAddress(ctx, config, peerAddresses[config.Credentials.Identity().Name], isEmpty, state, wait)
	if err != nil {
		return 0, nil, err
	}
	defer releasePeerAddress()
	if !isEmpty {
		etcdConfig.ClusterState = embed.ClusterStateFlagExisting
		resumed, err = waitUntilVoteIsSafe(ctx, config, peerAddresses, state, wait)
		return 0, resumed, err
	}

	for ctx.Err() == nil {
		members, err := negotiateMembership(ctx, config, peerAddresses)
		if len(members) > 0 {
			etcdConfig.ClusterState, etcdConfig.InitialCluster = embed.ClusterStateFlagExisting, formatInitialCluster(members, etcdConfig)
			admittedID = findMemberID(members, etcdConfig.AdvertisePeerUrls[0].String())
			return admittedID, nil, waitForStalePeers(ctx, config, peerAddresses, admittedID, wait)
		}
		if err == nil {
			return 0, nil, nil
		}
		if err := wait.reportCause(fmt.Errorf("the data directory is empty; waiting for the other members of --etcd-cluster, "+
			"which may have the records; start them, or restore a backup on every controller: %w", err)); err != nil {
			return 0, nil, err
		}
		_ = clock.Sleep(ctx, retryDelay)
	}
	return 0, nil, ctx.Err()
}

// findMemberID returns the id of the member at peerURL, or zero.
func findMemberID(members []peerMember, peerURL string) uint64 {
	if index := slices.IndexFunc(members, func(member peerMember) bool { return slices.Contains(member.PeerURLs, peerURL) }); index >= 0 {
		return members[index].ID
	}
	return 0
}

// waitForStalePeers returns once no peer that answers lists another id than admittedID at this member's address.
// etcd takes this member's id from the first peer that answers, and a replaced id could never join.
func waitForStalePeers(ctx context.Context, config MemberConfig, peerAddresses map[string]string, admittedID uint64, wait *startWait) error {
	ownURL := formatURL(peerAddresses[config.Credentials.Identity().Name])
	for isStale := true; isStale && ctx.Err() == nil; {
		isStale = false
		for name, address := range listPeers(config, peerAddresses) {
			members, _ := fetchMembers(ctx, config.Credentials, name, address)
			if listedID := findMemberID(members, ownURL); listedID != 0 && listedID != admittedID {
				if err := wait.reportCause(fmt.Errorf("%s still lists the replaced member of this controller; connect it to the other controllers, or stop it", name)); err != nil {
					return err
				}
				isStale = true
				_ = clock.Sleep(ctx, retryDelay)
			}
		}
	}
	return ctx.Err()
}

// formatInitialCluster lists the stored members, which a joining member must name exactly.
func formatInitialCluster(members []peerMember, etcdConfig *embed.Config) string {
	var entries []string
	for _, member := range members {
		name := cmp.Or(member.Name, fmt.Sprint(member.ID))
		if member.PeerURLs[0] == etcdConfig.AdvertisePeerUrls[0].String() {
			name = etcdConfig.Name
		}
		entries = append(entries, name+"="+member.PeerURLs[0])
	}
	return strings.Join(entries, ",")
}

// negotiateMembership returns the members of the cluster that has admitted this one. It returns none, to create
// the cluster, only if every peer answers that this member has never run. A silent peer might be the only one with the data.
func negotiateMembership(ctx context.Context, config MemberConfig, peerAddresses map[string]string) ([]peerMember, error) {
	ownURL := formatURL(peerAddresses[config.Credentials.Identity().Name])
	var failures []error
	for name, address := range listPeers(config, peerAddresses) {
		members, err := fetchMembers(ctx, config.Credentials, name, address)
		if err != nil {
			failures = append(failures, fmt.Errorf("ask %s: %w", name, err))
			continue
		}
		isOwn := func(member peerMember) bool { return slices.Contains(member.PeerURLs, ownURL) }
		ownIndex := slices.IndexFunc(members, isOwn)
		// A member that a replacement added has no name until it starts.
		isFounder := len(members) == 0 || ownIndex >= 0 && members[ownIndex].Name != "" && len(members[ownIndex].ClientURLs) == 0
		if isFounder {
			continue
		}
		peerIndex := slices.IndexFunc(members, func(member peerMember) bool {
			return member.Name == name && !member.IsLearner && len(member.ClientURLs) > 0
		})
		if state, _ := fetchState(ctx, config, name, address, ""); peerIndex < 0 {
			err = errors.New("it has not joined its cluster")
		} else if ownIndex < 0 && state.LogEnd == nil {
			err = errors.New("its release would lose the quorum by adding a member; upgrade it first")
		} else if err = requestReplacement(ctx, config, strings.TrimPrefix(members[peerIndex].ClientURLs[0], "https://")); err == nil {
			if members, err = fetchMembers(ctx, config.Credentials, name, address); slices.ContainsFunc(members, isOwn) {
				config.Logger.Warn("the data directory is empty; joining the etcd cluster as a new member")
				return members, nil
			}
		}
		failures = append(failures, fmt.Errorf("ask %s to replace this member: %w", name, cmp.Or(err, errors.New("it has not added it"))))
	}
	return nil, errors.Join(failures...)
}

func fetchMembers(ctx context.Context, credentials *pki.Credentials, name, address string) (members []peerMember, err error) {
	body, err := fetchPeerPath(ctx, credentials, name, address, membersPath)
	if err == nil {
		err = json.Unmarshal(body, &members)
	}
	return members, err
}

// fetchPeerPath returns the body of any response of the peer port of controller name.
func fetchPeerPath(ctx context.Context, credentials *pki.Credentials, name, address, path string) ([]byte, error) {
	client := &http.Client{Timeout: peerTimeout, Transport: &http.Transport{
		DialContext:       (&net.Dialer{}).DialContext,
		TLSClientConfig:   credentials.NewClientTLSConfig(pki.RoleController, name),
		DisableKeepAlives: true,
	}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, formatURL(address)+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(io.LimitReader(response.Body, maxMembersBytes))
}

func requestReplacement(ctx context.Context, config MemberConfig, controllerAddress string) error {
	connection, err := config.Transport.NewClient([]string{controllerAddress}, pki.RoleController)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	_, err = relay.NewRelayServiceClient(connection).ReplaceMember(ctx, &relay.ReplaceMemberRequest{})
	return err
}
