package fault

import (
	"context"
	"net"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/fault/faultpb"
)

// Serve lets operators control the Injector through listener, a plain TCP
// listener, until ctx ends. Link faults do not apply to these connections.
// The receiver must not be nil.
func (i *Injector) Serve(ctx context.Context, listener net.Listener, credentials *pki.Credentials) error {
	server := transport.New(credentials, nil).NewServer(pki.RoleOperator)
	faultpb.RegisterFaultServiceServer(server, &service{injector: i})
	defer context.AfterFunc(ctx, server.Stop)()
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

type service struct {
	faultpb.UnimplementedFaultServiceServer
	injector *Injector
}

func (s *service) ApplyFaults(_ context.Context, message *faultpb.FaultSettings) (*faultpb.ApplyFaultsResponse, error) {
	if err := s.injector.Apply(decodeSettings(message)); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	return &faultpb.ApplyFaultsResponse{}, nil
}

func (s *service) HoldAttempt(_ context.Context, request *faultpb.HoldAttemptRequest) (*faultpb.HoldAttemptResponse, error) {
	for _, phase := range request.Phases {
		s.injector.heldPhases.Store(attemptPhase{request.AttemptId, Phase(phase)}, struct{}{})
	}
	return &faultpb.HoldAttemptResponse{}, nil
}

func (s *service) WatchPhases(stream faultpb.FaultService_WatchPhasesServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	for _, phase := range slices.Concat(request.Phases, request.NotifiedPhases) {
		if !slices.Contains(Phases, Phase(phase)) {
			return status.Errorf(codes.InvalidArgument, "phase %q is invalid, expected one of %v", phase, Phases)
		}
	}
	subscriber := &phaseSubscriber{phases: request.Phases, notifiedPhases: request.NotifiedPhases, stream: stream, answers: map[uint64]chan struct{}{}}
	// The lock keeps events behind the confirmation.
	subscriber.mutex.Lock()
	s.injector.subscriber.Store(subscriber)
	err = stream.Send(&faultpb.FaultPhaseEvent{})
	subscriber.mutex.Unlock()
	defer s.injector.subscriber.CompareAndSwap(subscriber, nil)
	for err == nil {
		if request, err = stream.Recv(); err == nil {
			subscriber.recordAnswer(request.AnsweredEventId)
		}
	}
	return err
}
