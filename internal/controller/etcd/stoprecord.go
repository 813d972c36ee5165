package etcd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"drainless/internal/platform/atomicfile"
	"drainless/internal/platform/clock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// A member whose orderly stop ends the quorum leaves a token with each remaining peer, and a stop record in its
// directory. Every other way to start asks one of those peers or needs it in a quorum, and either discards its token.
// So while they all have the token, no process of the member has run since, and the recorded log is its latest.
// Only an operator's override or restore starts without those peers. So the record also needs a marker file,
// which every start removes. It names that file's creation and the kernel's boot, so no copy and no rollback of the machine's disks brings it back.
// model/controllerstop.pml checks this with rollbacks and copied directories.

const (
	stopRecordFile = "stop-record"
	// stopPath is where a peer port takes the token of a member that has stopped.
	stopPath = "/drainless-stop"
	// The query parameters of stopPath and statePath.
	tokenParameter, processParameter = "token", "process"
	// leaderLossTimeout exceeds the time in which a member notices that etcd has no quorum.
	leaderLossTimeout = 5 * time.Second
)

type stopRecord struct {
	Token string
	// MarkerID is the result of identifyStopMarker.
	MarkerID  string
	PeerNames []string
	Log       storedLog
	// FollowedPosition is the last witnessed position that the stopped process was told, or nil.
	FollowedPosition *nodepb.LogPosition
}

func getStopRecordPath(config MemberConfig) string {
	return filepath.Join(getEtcdDirectory(config), stopRecordFile)
}

// getStopMarkerPath depends on the data directory, since several controllers may share a machine.
func getStopMarkerPath(config MemberConfig) (string, error) {
	directory, err := filepath.Abs(config.DataDirectory)
	return filepath.Join(config.RuntimeDirectory, fmt.Sprintf("stop-%.8x", sha256.Sum256([]byte(directory)))), err
}

func identifyStopMarker(path string) (markerID string, err error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return "", err
	}
	token, readErr := os.ReadFile(path)
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return fmt.Sprintf("%s/%s/%d/%d.%d", token, bytes.TrimSpace(bootID), status.Ino, status.Btime.Sec, status.Btime.Nsec), cmp.Or(readErr, err)
}

// takeStopMarker removes the marker, and returns its id or "". A directory of another user has no marker of this member.
func takeStopMarker(config MemberConfig) (markerID string, err error) {
	path, err := getStopMarkerPath(config)
	if err != nil || config.RuntimeDirectory == "" {
		return "", err
	}
	markerID, err = identifyStopMarker(path)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrPermission) {
		return "", nil
	}
	if err = errors.Join(err, os.Remove(path)); err != nil {
		return "", fmt.Errorf("--runtime-directory %s: %w", config.RuntimeDirectory, err)
	}
	return markerID, nil
}

func saveStopMarker(config MemberConfig, token string) (markerID string, err error) {
	path, err := getStopMarkerPath(config)
	if err = cmp.Or(err, os.MkdirAll(config.RuntimeDirectory, 0o700)); err != nil {
		return "", fmt.Errorf("--runtime-directory %q: %w", config.RuntimeDirectory, err)
	}
	if err := atomicfile.ReplaceWithoutSync(path, []byte(token)); err != nil {
		return "", err
	}
	return identifyStopMarker(path)
}

// readStopRecord returns nil unless the directory has a record that describes its log and names the marker.
func readStopRecord(config MemberConfig) *stopRecord {
	record := &stopRecord{}
	contents, err := os.ReadFile(getStopRecordPath(config))
	if err != nil || json.Unmarshal(contents, record) != nil || config.markerID == "" || record.MarkerID != config.markerID {
		return nil
	}
	if log, err := readStoredLog(config); err != nil || log != record.Log {
		return nil
	}
	return record
}

// buildQuery returns the query with which one process presents the token. r may be nil.
func (r *stopRecord) buildQuery() url.Values {
	if r == nil {
		return url.Values{}
	}
	return url.Values{tokenParameter: {r.Token}, processParameter: {rand.Text()}}
}

// isCurrent reports whether the peers of the record, which are a quorum with this member, all have its token. r may be nil.
func (r *stopRecord) isCurrent(states map[string]memberState, memberCount int) bool {
	return r != nil && len(r.PeerNames) >= memberCount/2 && !slices.ContainsFunc(r.PeerNames, func(name string) bool { return !states[name].HasStopToken })
}

// listRunningPeers omits learners, and stops asking once the peers that answer are a quorum.
func listRunningPeers(ctx context.Context, config MemberConfig, peerAddresses map[string]string) (names []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for name, address := range listPeers(config, peerAddresses) {
		requests.Go(func() {
			if members, _ := fetchMembers(ctx, config.Credentials, name, address); isVoter(members, name) {
				mutex.Lock()
				defer mutex.Unlock()
				if names = append(names, name); len(names) > len(peerAddresses)/2 {
					cancel()
				}
			}
		})
	}
	requests.Wait()
	return names
}

func isVoter(members []peerMember, name string) bool {
	return slices.ContainsFunc(members, func(member peerMember) bool { return member.Name == name && !member.IsLearner })
}

// CheckRestart fails if a peer in cluster, a MemberConfig.Cluster, is down and the others are no quorum without this member.
func CheckRestart(ctx context.Context, credentials *pki.Credentials, cluster []string) error {
	peerAddresses, err := parseCluster(cluster, credentials.Identity().Name)
	if err != nil {
		return err
	}
	runningCount := len(listRunningPeers(ctx, MemberConfig{Credentials: credentials}, peerAddresses))
	if runningCount < len(peerAddresses)-1 && runningCount <= len(peerAddresses)/2 {
		return fmt.Errorf("only %d of the other %d controllers answer, so none would lead during a restart of this one", runningCount, len(peerAddresses)-1)
	}
	return nil
}

// listPeersThatLoseQuorum returns the peers that answer, if they have a quorum only with this member, and otherwise nil.
func (m *Member) listPeersThatLoseQuorum() []string {
	names := listRunningPeers(context.Background(), m.config, m.peerAddresses)
	// Every quorum without this member has one of them only if --etcd-cluster lists exactly etcd's members.
	if len(names) != len(m.peerAddresses)/2 || !slices.Equal(m.ListNames(), slices.Sorted(maps.Keys(m.peerAddresses))) {
		return nil
	}
	return names
}

// saveStopRecord follows the member's last write.
func (m *Member) saveStopRecord(peerNames []string, followedPosition *nodepb.LogPosition) (err error) {
	record := stopRecord{Token: rand.Text(), PeerNames: peerNames, FollowedPosition: followedPosition}
	if record.Log, err = readStoredLog(m.config); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), leaderLossTimeout)
	defer cancel()
	var requests errgroup.Group
	for _, name := range peerNames {
		requests.Go(func() error {
			for {
				body, err := fetchPeerPath(ctx, m.config.Credentials, name, m.peerAddresses[name], stopPath+"?"+record.buildQuery().Encode())
				if string(body) == record.Token {
					return nil
				}
				if err != nil || string(body) != hasLeaderAnswer || clock.Sleep(ctx, retryDelay) != nil {
					return errors.Join(fmt.Errorf("controller %s has not taken the stop token", name), err)
				}
			}
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	if record.MarkerID, err = saveStopMarker(m.config, record.Token); err != nil {
		return err
	}
	contents, err := json.Marshal(record)
	if err != nil {
		return err
	}
	return atomicfile.ReplaceDurably(getStopRecordPath(m.config), atomicfile.WriteBytes(contents))
}

// hasLeaderAnswer is the body with which stopPath asks for another try.
const hasLeaderAnswer = "etcd has a leader"

// stopTokens has the tokens of a running member's peers. It is never saved.
type stopTokens struct {
	mutex  sync.Mutex
	byName map[string]heldToken
}

type heldToken struct {
	value string
	// process is the first that has presented the token.
	process string
	// leaderElected is closed once this member has had a leader.
	leaderElected <-chan struct{}
}

// getPeerName returns the name in the certificate, which the listener has verified.
func getPeerName(request *http.Request) string {
	identity, _ := pki.ParseIdentity(request.TLS.PeerCertificates[0])
	return identity.Name
}

func (s *server) serveStop(writer http.ResponseWriter, request *http.Request) {
	token := heldToken{value: request.FormValue(tokenParameter), leaderElected: s.Server.LeaderChangedNotify()}
	writer.Header().Set("Content-Type", "text/plain")
	if s.Server.Leader() != 0 {
		fmt.Fprint(writer, hasLeaderAnswer)
		return
	}
	s.stopTokens.mutex.Lock()
	defer s.stopTokens.mutex.Unlock()
	s.stopTokens.byName[getPeerName(request)] = token
	fmt.Fprint(writer, token.value)
}

// redeemToken reports whether request is from the only process of its member that has asked since that member's stop.
// A request from any other process discards the token.
func (t *stopTokens) redeemToken(request *http.Request) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	name, process := getPeerName(request), request.FormValue(processParameter)
	token, isValid := t.byName[name]
	select {
	case <-token.leaderElected:
		isValid = false
	default:
		isValid = isValid && token.value == request.FormValue(tokenParameter) && (token.process == "" || token.process == process)
	}
	if delete(t.byName, name); isValid {
		token.process = process
		t.byName[name] = token
	}
	return isValid
}
