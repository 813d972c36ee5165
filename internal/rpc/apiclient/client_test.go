package apiclient_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	apiv1 "drainless/api/v1"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/pki/pkitest"
	"drainless/internal/rpc/transport"
)

// leaderService records the client's address of each call, and refuses the first GetVm.
type leaderService struct {
	apiv1.UnimplementedOperatorServiceServer
	mutex                         sync.Mutex
	probeAddresses, callAddresses []string
}

func (s *leaderService) recordAddress(ctx context.Context, addresses *[]string) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remote, _ := peer.FromContext(ctx)
	*addresses = append(*addresses, remote.Addr.String())
	return len(*addresses)
}

func (s *leaderService) GetLeader(ctx context.Context, _ *apiv1.GetLeaderRequest) (*apiv1.GetLeaderResponse, error) {
	s.recordAddress(ctx, &s.probeAddresses)
	return &apiv1.GetLeaderResponse{Name: "controller", Term: 1, IsSelf: true}, nil
}

//revive:disable-next-line:var-naming The generated interface fixes the name.
func (s *leaderService) GetVm(ctx context.Context, _ *apiv1.GetVmRequest) (*apiv1.Vm, error) {
	if s.recordAddress(ctx, &s.callAddresses) == 1 {
		return nil, status.Error(codes.Unavailable, "this controller is not the leader")
	}
	return &apiv1.Vm{}, nil
}

func connectToService(t *testing.T, authority *pkitest.Authority, service apiv1.OperatorServiceServer) *apiclient.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.New(authority.Issue(pki.RoleController, "controller"), nil).NewServer(pki.RoleOperator)
	apiv1.RegisterOperatorServiceServer(server, service)
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	t.Cleanup(server.Stop)

	client, err := apiclient.New(transport.New(authority.Issue(pki.RoleOperator, "operator"), nil), []string{listener.Addr().String()})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func TestOnlyTheFirstLeaderReusesTheProbeConnection(t *testing.T) {
	service := &leaderService{}
	_, err := connectToService(t, pkitest.NewAuthority(t), service).GetVm(t.Context(), &apiv1.GetVmRequest{})
	require.NoError(t, err)

	service.mutex.Lock()
	defer service.mutex.Unlock()
	require.Equal(t, service.probeAddresses[0], service.callAddresses[0])
	require.NotContains(t, service.probeAddresses, service.callAddresses[1])
}

// earlierLeaderService sets no problems, like release 0.4.0.
type earlierLeaderService struct{ leaderService }

func (*earlierLeaderService) GetWave(context.Context, *apiv1.GetWaveRequest) (*apiv1.Wave, error) {
	return &apiv1.Wave{State: apiv1.WaveState_WAVE_STATE_ABORTED, Drain: &apiv1.Drain{}, Stage: &apiv1.WaveStage{}}, nil
}

func (s *earlierLeaderService) ListWaves(ctx context.Context, _ *apiv1.ListWavesRequest) (*apiv1.ListWavesResponse, error) {
	wave, err := s.GetWave(ctx, nil)
	return &apiv1.ListWavesResponse{Waves: []*apiv1.Wave{wave}}, err
}

func (*earlierLeaderService) GetDrain(context.Context, *apiv1.GetDrainRequest) (*apiv1.Drain, error) {
	return &apiv1.Drain{}, nil
}

func TestResultsOfAnEarlierLeaderHaveTheirProblems(t *testing.T) {
	client := connectToService(t, pkitest.NewAuthority(t), &earlierLeaderService{})
	wave, err := client.GetWave(t.Context(), &apiv1.GetWaveRequest{})
	require.NoError(t, err)
	listed, err := client.ListWaves(t.Context(), &apiv1.ListWavesRequest{})
	require.NoError(t, err)
	for _, view := range append(listed.Waves, wave) {
		require.Equal(t, []string{"the wave was aborted"}, view.Problems)
		require.True(t, view.IsUnproven)
	}
	drain, err := client.GetDrain(t.Context(), &apiv1.GetDrainRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"the drain has not ended"}, drain.Problems)
}

// followerService names a leader that never completes a handshake.
type followerService struct {
	apiv1.UnimplementedOperatorServiceServer
	leaderAddress string
}

func (s followerService) GetLeader(context.Context, *apiv1.GetLeaderRequest) (*apiv1.GetLeaderResponse, error) {
	return &apiv1.GetLeaderResponse{Name: "leader", Term: 1, Address: s.leaderAddress}, nil
}

func TestCallFailsIfOnlyAFollowerIsReachable(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	silentListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silentListener.Close()
	client := connectToService(t, authority, followerService{leaderAddress: silentListener.Addr().String()})
	client.LeaderTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err = client.GetVm(ctx, &apiv1.GetVmRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err), err)
}
