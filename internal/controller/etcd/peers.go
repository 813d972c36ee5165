package etcd

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"time"

	"drainless/internal/rpc/pki"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// peerReadTimeout is etcd's own limit for one request, which may be a copy of the database.
const peerReadTimeout = 5 * time.Minute

// server is etcd with a peer port that verifies roles as every other port does. etcd's own
// listener can only match a host name, which a wildcard or a certificate of two roles passes.
type server struct {
	*embed.Etcd
	// peerListener is nil for a single member.
	peerListener net.Listener
	peerServer   *http.Server
	stopTokens   stopTokens
	samples      sampleCache
}

func startServer(config MemberConfig, etcdConfig *embed.Config, hasPeers bool) (s *server, err error) {
	s = &server{peerServer: &http.Server{ReadTimeout: peerReadTimeout, ErrorLog: log.New(io.Discard, "", 0)}}
	if hasPeers {
		s.peerListener, err = etcdtransport.NewListenerWithOpts(config.PeerListen, "http", etcdtransport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
		if err != nil {
			return nil, fmt.Errorf("listen on --etcd-peer-listen: %w", err)
		}
	}
	initialState := readMemberState(config)
	s.samples.entries = initialState.CommittedEntries
	if s.Etcd, err = embed.StartEtcd(etcdConfig); err != nil {
		s.closePeerPort()
		return nil, err
	}
	// A stored member votes even if --etcd-cluster omits it.
	if names := s.listUnknownNames(etcdConfig.PeerTLSInfo.AllowedCNs); hasPeers && len(names) > 0 {
		s.Server.HardStop()
		s.Close()
		etcdConfig.PeerTLSInfo.AllowedCNs = slices.Concat(etcdConfig.PeerTLSInfo.AllowedCNs, names)
		return startServer(config, etcdConfig, hasPeers)
	}
	if hasPeers {
		handler := http.NewServeMux()
		handler.Handle("/", etcdhttp.NewPeerHandler(s.GetLogger(), s.Server))
		s.stopTokens.byName = map[string]heldToken{}
		handler.HandleFunc(stopPath, s.serveStop)
		handler.HandleFunc(statePath, func(writer http.ResponseWriter, request *http.Request) {
			hasStopToken, hasLeader := s.stopTokens.redeemToken(request), s.confirmLeader(request.Context())
			state := memberState{
				LogEnd:    slices.MaxFunc([]*logEntry{initialState.LogEnd, s.getAppliedEntry()}, compareEntries),
				IsRunning: true, HasStopToken: hasStopToken, HasLeader: hasLeader, LacksCommittedEntry: hasLeader && s.lacksCommittedEntry(config, request),
			}
			if !hasLeader {
				state.CommittedEntries = s.getCommittedSamples(config)
			}
			serveState(writer, state)
		})
		s.peerServer.Handler = handler
		go s.peerServer.Serve(tls.NewListener(s.peerListener, config.Credentials.NewServerTLSConfig(pki.RoleController))) //nolint:errcheck // It ends with Close.
	}
	return s, nil
}

func (s *server) listUnknownNames(knownNames []string) (names []string) {
	for _, member := range s.Server.Cluster().Members() {
		if member.Name != "" && !slices.Contains(knownNames, member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}

// confirmLeader reads linearizably, because a member that was paused still names the leader of that time.
func (s *server) confirmLeader(ctx context.Context) bool {
	if s.Server.Leader() == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout/2)
	defer cancel()
	_, err := s.Server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(leaderKey)})
	return err == nil
}

func (s *server) getAppliedEntry() *logEntry {
	// The index comes first, so that a concurrent change cannot give a position beyond the log.
	index := s.Server.AppliedIndex()
	return &logEntry{Term: s.Server.Term(), Index: index}
}

func (s *server) closePeerPort() {
	if s.peerListener != nil {
		s.peerServer.Close()
		s.peerListener.Close()
	}
}

// Close stops etcd and its peer port.
func (s *server) Close() {
	s.Etcd.Close()
	s.closePeerPort()
}
