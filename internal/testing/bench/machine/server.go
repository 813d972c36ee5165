package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/history/catalog"
)

const (
	// SilenceTimeout is how long two machines wait for each other.
	SilenceTimeout    = 10 * time.Minute
	historyChunkBytes = 1 << 20
	replyGracePeriod  = 3 * time.Second
)

// Serve runs the share of a machine other than 0, until machine 0 ends the run.
// It returns nil if the run has passed.
func Serve(ctx context.Context, config Config) error {
	directory, err := issueOperatorCredentials(config.AuthorityDirectory)
	defer os.RemoveAll(directory)
	if err != nil {
		return err
	}
	config.temporaryDirectories = []string{directory}
	credentials, err := pki.Load(directory)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", config.Layout.getAPIAddress(config.Index))
	if err != nil {
		return fmt.Errorf("listen as machine %d: %w", config.Index, err)
	}
	runCtx, endRun := context.WithCancelCause(ctx)
	defer endRun(nil)
	service := &service{config: config, endRun: endRun}
	service.silenceTimer = time.AfterFunc(SilenceTimeout, func() { endRun(fmt.Errorf("machine 0 has been silent for %s", SilenceTimeout)) })
	defer service.silenceTimer.Stop()
	server := transport.New(credentials, nil).NewServer(pki.RoleOperator)
	benchpb.RegisterBenchServiceServer(server, service)
	go func() { endRun(server.Serve(listener)) }()
	config.PrintLine("waiting for machine 0 on %s", listener.Addr())

	<-runCtx.Done()
	defer time.AfterFunc(replyGracePeriod, server.Stop).Stop()
	server.GracefulStop()
	return service.stopNodes(context.Cause(runCtx), ctx.Err() != nil)
}

// errPassed is the cause that ends a run with no defect.
var errPassed = errors.New("the run has passed")

type service struct {
	benchpb.UnimplementedBenchServiceServer
	config       Config
	endRun       context.CancelCauseFunc
	silenceTimer *time.Timer

	mutex sync.Mutex
	runID uint64
	// local is nil until machine 0 has named the run.
	local *Local
}

func (service *service) stopNodes(cause error, isInterrupted bool) error {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if errors.Is(cause, errPassed) {
		cause = nil
	}
	if service.local == nil {
		return cause
	}
	keepLogs := cause != nil && !isInterrupted
	if keepLogs {
		cause = fmt.Errorf("%w; this machine's node logs are in %s", cause, service.local.LogDirectory)
	}
	return errors.Join(cause, service.local.Stop(keepLogs))
}

// joinRun starts the nodes on the first call, and ends this process's run if
// machine 0 is in another.
func (service *service) joinRun(request *benchpb.GetMachineStatusRequest) (*Local, error) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	var err error
	switch {
	case request.PlanHash != service.config.Layout.hash:
		err = errors.New("its scenario, --seed, --machines, --base-port or program version differs from that of machine 0")
	case int(request.MachineIndex) != service.config.Index:
		err = fmt.Errorf("it has the address of machine %d", request.MachineIndex)
	case service.local == nil:
		service.runID = request.RunId
		if service.local, err = StartLocal(service.config, request.RunId); err == nil {
			service.config.PrintLine("started %d nodes", len(service.local.Cluster.Nodes))
		}
	case request.RunId != service.runID:
		err = errors.New("it was still in an earlier run; start it again")
	}
	if err != nil {
		err = fmt.Errorf("machine %d cannot join the run: %w", service.config.Index, err)
		service.endRun(err)
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	service.silenceTimer.Reset(SilenceTimeout)
	return service.local, nil
}

func (service *service) getLocal() (*Local, error) {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	if service.local == nil {
		return nil, status.Error(codes.Unavailable, "the machine has not joined the run yet")
	}
	return service.local, nil
}

func (service *service) GetMachineStatus(ctx context.Context, request *benchpb.GetMachineStatusRequest) (*benchpb.MachineStatus, error) {
	local, err := service.joinRun(request)
	if err != nil {
		return nil, err
	}
	return local.GetStatus(ctx, request.IncludeCpuTime)
}

func (service *service) GetResourceUsage(ctx context.Context, _ *benchpb.GetResourceUsageRequest) (*benchpb.MachineResourceUsage, error) {
	local, err := service.getLocal()
	if err != nil {
		return nil, err
	}
	return local.GetResourceUsage(ctx)
}

func (service *service) ApplyNodeAction(ctx context.Context, request *benchpb.NodeActionRequest) (*benchpb.NodeActionResponse, error) {
	local, err := service.getLocal()
	if err != nil {
		return nil, err
	}
	return &benchpb.NodeActionResponse{}, local.ApplyAction(ctx, request)
}

func (service *service) DriveRealGuest(ctx context.Context, request *benchpb.RealGuestRequest) (*benchpb.RealGuestResponse, error) {
	local, err := service.getLocal()
	if err != nil {
		return nil, err
	}
	return local.DriveRealGuest(ctx, request)
}

func (service *service) CollectHistory(_ *benchpb.CollectHistoryRequest, stream benchpb.BenchService_CollectHistoryServer) error {
	local, err := service.getLocal()
	if err != nil {
		return err
	}
	if err := local.CollectHistory(stream.Context()); err != nil {
		return err
	}
	guestPaths, replicaPaths, err := catalog.ListFiles(local.HistoryDirectory)
	if errors.Is(err, catalog.ErrNoFiles) {
		return nil // The machine has run no guest and no store node.
	}
	for _, path := range slices.Concat(guestPaths, replicaPaths) {
		if err == nil {
			err = sendFile(stream, path)
		}
	}
	return err
}

func sendFile(stream benchpb.BenchService_CollectHistoryServer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for {
		data, err := io.ReadAll(io.LimitReader(file, historyChunkBytes))
		if err != nil || len(data) == 0 {
			return err
		}
		if err := stream.Send(&benchpb.HistoryChunk{FileName: filepath.Base(path), Data: data}); err != nil {
			return err
		}
	}
}

func (service *service) EndRun(_ context.Context, request *benchpb.EndRunRequest) (*benchpb.EndRunResponse, error) {
	if request.HasPassed {
		service.endRun(errPassed)
	} else {
		service.endRun(errors.New("the run has failed; machine 0 has the report"))
	}
	return &benchpb.EndRunResponse{}, nil
}
