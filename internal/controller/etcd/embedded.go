package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"drainless/internal/platform/filelock"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
)

// With etcd's defaults of 64 MB, 5 and 10,000, the write-ahead log grows over several waves.
// etcd deletes only the segments before its last snapshot, and a follower catches up from
// the entries in memory, not from the segments.
const (
	walSegmentBytes    = 4 << 20
	walSegmentCount    = 2
	entriesPerSnapshot = 1000
)

// An entry is a whole batch of writes, so etcd's default of 5,000 can hold 35,000 attempts.
// A leader writes about 100 entries a second during a wave.
const (
	shortCatchUpEntryCount = 1000
	longCatchUpEntryCount  = 5000
	largeDatabaseBytes     = 48 << 20
)

// etcd has no setting of this per member.
func init() { wal.SegmentSizeBytes = walSegmentBytes }

// MemberConfig describes an embedded etcd member.
type MemberConfig struct {
	Credentials *pki.Credentials
	Transport   *transport.Transport
	Logger      *slog.Logger
	// ControllerAddress is where the other controllers reach this one.
	ControllerAddress string
	DataDirectory     string
	// RuntimeDirectory is on tmpfs, and has the stop marker. Empty means that no stop record applies.
	RuntimeDirectory string
	PeerListen       string
	// Cluster lists every member as NAME=HOST:PORT. Empty means only this one.
	Cluster    []string
	QuotaBytes uint64
	// FlushLog, unless nil, returns once Logger has written its lines.
	FlushLog func()
	// The remaining fields apply to a Cluster of several members. AcceptsOldRecords
	// starts the member although an absent one may have a longer log.
	AcceptsOldRecords bool
	// ServeCause answers each call to this controller with getCause, until stop.
	ServeCause func(getCause func() error) (stop func(), err error)

	// markerID is the result of takeStopMarker.
	markerID string
}

// Member is an embedded etcd member. It has no client port: its only client is in this process.
type Member struct {
	Client *clientv3.Client
	// ResumedPosition is the argument of the previous process's Stop, if no other process can have run since. Otherwise it is nil.
	ResumedPosition *nodepb.LogPosition
	etcd            *server
	config          MemberConfig
	directoryLock   *os.File
	// peerAddresses is keyed by member name.
	peerAddresses    map[string]string
	replacementMutex sync.Mutex
}

// StartMember returns once the member is part of a cluster that has a quorum.
func StartMember(ctx context.Context, config MemberConfig) (*Member, error) {
	name := config.Credentials.Identity().Name
	peerAddresses, err := parseCluster(config.Cluster, name)
	if err != nil {
		return nil, err
	}
	lock, err := filelock.ClaimDirectory(config.DataDirectory, name)
	if err != nil {
		return nil, fmt.Errorf("--data-directory %s: %w", config.DataDirectory, err)
	}
	if config.markerID, err = takeStopMarker(config); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	member, err := startEtcd(ctx, config, peerAddresses)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	member.directoryLock = lock
	return member, nil
}

func startEtcd(ctx context.Context, config MemberConfig, peerAddresses map[string]string) (*Member, error) {
	// etcd listens only on an IP address, and not on a DNS name.
	peerListen, err := net.ResolveTCPAddr("tcp", config.PeerListen)
	if err != nil {
		return nil, fmt.Errorf("resolve --etcd-peer-listen %q: %w", config.PeerListen, err)
	}
	config.PeerListen = peerListen.String()
	if err := savePeerCredentials(config); err != nil {
		return nil, err
	}
	etcdConfig := newEtcdConfig(config, peerAddresses)
	var admittedID uint64
	var resumed *stopRecord
	if len(peerAddresses) > 1 {
		if admittedID, resumed, err = prepareToJoin(ctx, config, peerAddresses, etcdConfig); err != nil {
			return nil, err
		}
	}
	quorumWait := newStartWait(config)
	etcd, err := startServer(config, etcdConfig, len(peerAddresses) > 1)
	if err != nil && isJoinRace(err) {
		config.Logger.Warn("a peer was starting or the members changed while this one joined; joining again")
		return startEtcd(ctx, config, peerAddresses)
	} else if err != nil {
		return nil, fmt.Errorf("start etcd in %s: %w", etcdConfig.Dir, err)
	}
	member := &Member{Client: v3client.New(etcd.Server), etcd: etcd, config: config, peerAddresses: peerAddresses}
	if resumed != nil {
		member.ResumedPosition = resumed.FollowedPosition
	}
	// A stale peer may have begun to answer since waitForStalePeers.
	hasReplacedID := admittedID != 0 && uint64(etcd.Server.MemberID()) != admittedID
	if hasReplacedID {
		config.Logger.Warn("a stale peer has given this member its replaced id; joining again")
	} else if len(peerAddresses) == 1 && len(member.ListNames()) > 1 {
		err = fmt.Errorf("--etcd-cluster lists no other controller, and the data directory has the members %s; list them, or restore a backup into an empty directory", member.describeMembers())
	} else if err = member.waitUntilReady(ctx, quorumWait); err == nil {
		return member, nil
	}
	member.Client.Close()
	etcd.Server.HardStop()
	etcd.Close()
	if hasReplacedID || ctx.Err() == nil && errors.Is(err, errStopped) && isMemberReplaced(ctx, config, peerAddresses, uint64(etcd.Server.MemberID())) {
		if err := markRolledBack(config); err != nil {
			return nil, err
		}
		return startEtcd(ctx, config, peerAddresses)
	}
	return nil, err
}

// isJoinRace reports whether a member without data has asked an empty peer for the members, or has met a change of them. etcd has no values for these errors.
func isJoinRace(err error) bool {
	return strings.HasSuffix(err.Error(), "member count is unequal") || strings.HasPrefix(err.Error(), "cannot fetch cluster info from peer urls")
}

// Stopped is closed when the member has stopped, also by itself.
func (m *Member) Stopped() <-chan struct{} { return m.etcd.Server.StopNotify() }

// Close stops the member. It does not wait to hand over etcd's leadership, since
// its peers may be stopping too.
func (m *Member) Close() {
	m.stopEtcd()
	m.directoryLock.Close()
}

// Stop is Close for an orderly stop. If that ends etcd's quorum, the next process need not wait for the absent members.
func (m *Member) Stop(followedPosition *nodepb.LogPosition) {
	defer m.directoryLock.Close()
	peerNames := m.listPeersThatLoseQuorum()
	if m.stopEtcd(); len(peerNames) == 0 {
		return
	}
	if err := m.saveStopRecord(peerNames, followedPosition); err != nil {
		m.config.Logger.Warn("the next start of this controller needs an etcd leader, or an answer from every other controller", "error", err)
	}
}

func (m *Member) stopEtcd() {
	m.Client.Close()
	m.etcd.Server.HardStop()
	m.etcd.Close()
}

// DialExternal returns a client for an etcd that presents a certificate of the controller role.
func DialExternal(credentials *pki.Credentials, endpoints []string) (*clientv3.Client, error) {
	tlsConfig := credentials.NewClientTLSConfig(pki.RoleController, "")
	tlsConfig.GetClientCertificate = credentials.GetClientCertificate
	return clientv3.New(clientv3.Config{
		Endpoints:            endpoints,
		TLS:                  tlsConfig,
		DialOptions:          []grpc.DialOption{grpc.WithAuthority(pki.RoleController.GetServerName()), grpc.WithNoProxy(), transport.WithMaxReconnectDelay(time.Second)},
		DialKeepAliveTime:    10 * time.Second,
		DialKeepAliveTimeout: commitTimeout,
		Logger:               zap.NewNop(),
	})
}

// ValidateCluster checks the MemberConfig.Cluster of the member ownName.
func ValidateCluster(entries []string, ownName string) error {
	_, err := parseCluster(entries, ownName)
	return err
}

func parseCluster(entries []string, ownName string) (map[string]string, error) {
	// A single member needs a peer address as its identity, and never listens on it.
	peerAddresses := map[string]string{ownName: "127.0.0.1:0"}
	if len(entries) > 0 {
		clear(peerAddresses)
	}
	for _, entry := range entries {
		name, address, _ := strings.Cut(entry, "=")
		if _, _, err := net.SplitHostPort(address); err != nil || name == "" || peerAddresses[name] != "" {
			return nil, fmt.Errorf("--etcd-cluster has the entry %q, expected NAME=HOST:PORT with a distinct NAME", entry)
		}
		peerAddresses[name] = address
	}
	if peerAddresses[ownName] == "" {
		return nil, fmt.Errorf("--etcd-cluster does not list %q, the name in this controller's certificate", ownName)
	}
	return peerAddresses, nil
}

func getEtcdDirectory(config MemberConfig) string { return filepath.Join(config.DataDirectory, "etcd") }

func newURL(address string) url.URL { return url.URL{Scheme: "https", Host: address} }

func formatURL(address string) string { return "https://" + address }

// chooseCatchUpEntryCount returns the number of log entries that stay in memory. A follower that
// is further behind gets a copy of the database, so only a large database is worth a long log.
func chooseCatchUpEntryCount(etcdDirectory string) uint64 {
	if database, err := os.Stat(datadir.ToBackendFileName(etcdDirectory)); err == nil && database.Size() > largeDatabaseBytes {
		return longCatchUpEntryCount
	}
	return shortCatchUpEntryCount
}

func newEtcdConfig(config MemberConfig, peerAddresses map[string]string) *embed.Config {
	c := embed.NewConfig()
	c.Name = config.Credentials.Identity().Name
	c.Dir = getEtcdDirectory(config)
	c.ZapLoggerBuilder = embed.NewZapLoggerBuilder(newEtcdLogger(config))

	var members []string
	for _, name := range slices.Sorted(maps.Keys(peerAddresses)) {
		members = append(members, name+"="+formatURL(peerAddresses[name]))
	}
	c.InitialCluster = strings.Join(members, ",")
	c.InitialClusterToken = "drainless"
	c.AdvertisePeerUrls = []url.URL{newURL(peerAddresses[c.Name])}
	c.ListenPeerUrls, c.ListenClientUrls = nil, nil
	// etcd publishes this once the member has joined. A peer with an empty data
	// directory learns from it that it was a member, and where to ask for its replacement.
	c.AdvertiseClientUrls = []url.URL{newURL(config.ControllerAddress)}
	c.PeerTLSInfo = etcdtransport.TLSInfo{
		CertFile: getKeyPairPath(config), KeyFile: getKeyPairPath(config), TrustedCAFile: getTrustAnchorPath(config),
		ServerName: pki.RoleController.GetServerName(), AllowedCNs: slices.Collect(maps.Keys(peerAddresses)),
	}
	c.TlsMinVersion = "TLS1.3"

	c.TickMs, c.ElectionMs = 50, 500
	if len(peerAddresses) == 1 {
		c.TickMs, c.ElectionMs = 20, 100
	}
	// This check refuses a membership change for 5 s after a peer has connected.
	// ReplaceMember checks the quorum itself, and adds only learners.
	c.StrictReconfigCheck, c.MaxLearners = false, maxLearnerCount
	c.AutoCompactionMode, c.AutoCompactionRetention = embed.CompactorModePeriodic, "2m"
	c.MaxWalFiles, c.SnapshotCount = walSegmentCount, entriesPerSnapshot
	c.SnapshotCatchUpEntries = chooseCatchUpEntryCount(c.Dir)
	c.QuotaBackendBytes = int64(config.QuotaBytes)
	return c
}
