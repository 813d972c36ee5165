package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"drainless/internal/platform/clock"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/bench/benchpb"
	"drainless/internal/testing/history"
)

const (
	retryDelay = 100 * time.Millisecond
	// A machine that loses power closes no connection, so each attempt of a call has a timeout.
	statusTimeout = 5 * time.Second
	actionTimeout = time.Minute
	chunkTimeout  = time.Minute
)

// Remote is machine 0's view of another machine. Its calls are repeated while
// that machine is unreachable, until their context ends.
type Remote struct {
	layout           *Layout
	index            int
	runID            uint64
	historyDirectory string
	connection       *grpc.ClientConn
	client           benchpb.BenchServiceClient
}

// NewRemote returns the client of a machine for local, which is machine 0's share.
func NewRemote(local *Local, layout *Layout, index int, runID uint64) (*Remote, error) {
	connection, err := local.Cluster.Transport.NewClient([]string{layout.getAPIAddress(index)}, pki.RoleOperator)
	if err != nil {
		return nil, err
	}
	return &Remote{layout, index, runID, local.HistoryDirectory, connection, benchpb.NewBenchServiceClient(connection)}, nil
}

func (remote *Remote) retryCall(ctx context.Context, timeout time.Duration, call func(ctx context.Context, timer *time.Timer) error) error {
	var lastErr error
	for {
		callCtx, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(timeout, cancel)
		err := call(callCtx, timer)
		timer.Stop()
		cancel()
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = fmt.Errorf("machine %d at %s: %s", remote.index, remote.layout.getAPIAddress(remote.index), status.Convert(err).Message())
		}
		if code := status.Code(err); code != codes.Unavailable && code != codes.Canceled {
			return lastErr
		}
		if clock.Sleep(ctx, retryDelay) != nil {
			return lastErr
		}
	}
}

// GetStatus implements Machine. It makes a machine that has just started run its nodes.
func (remote *Remote) GetStatus(ctx context.Context, includeCPUTime bool) (result *benchpb.MachineStatus, err error) {
	request := &benchpb.GetMachineStatusRequest{
		RunId: remote.runID, PlanHash: remote.layout.hash, MachineIndex: uint32(remote.index), IncludeCpuTime: includeCPUTime,
	}
	err = remote.retryCall(ctx, statusTimeout, func(ctx context.Context, _ *time.Timer) (err error) {
		result, err = remote.client.GetMachineStatus(ctx, request)
		return err
	})
	return result, err
}

// GetResourceUsage implements Machine. Unlike the other calls it is not repeated.
func (remote *Remote) GetResourceUsage(ctx context.Context) (*benchpb.MachineResourceUsage, error) {
	return remote.client.GetResourceUsage(ctx, &benchpb.GetResourceUsageRequest{})
}

// ApplyAction implements Machine.
func (remote *Remote) ApplyAction(ctx context.Context, request *benchpb.NodeActionRequest) error {
	return remote.retryCall(ctx, actionTimeout, func(ctx context.Context, _ *time.Timer) error {
		_, err := remote.client.ApplyNodeAction(ctx, request)
		return err
	})
}

// DriveRealGuest implements Machine.
func (remote *Remote) DriveRealGuest(ctx context.Context, request *benchpb.RealGuestRequest) (response *benchpb.RealGuestResponse, err error) {
	err = remote.retryCall(ctx, SilenceTimeout, func(ctx context.Context, _ *time.Timer) (err error) {
		response, err = remote.client.DriveRealGuest(ctx, request)
		return err
	})
	return response, err
}

// CollectHistory implements Machine. The files get the paths that they have on
// their machine, so a repeated transfer or a shared directory duplicates nothing.
func (remote *Remote) CollectHistory(ctx context.Context) error {
	directory := filepath.Join(remote.historyDirectory, formatShareName(remote.runID, remote.index))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return remote.retryCall(ctx, chunkTimeout, func(ctx context.Context, timer *time.Timer) error {
		stream, err := remote.client.CollectHistory(ctx, &benchpb.CollectHistoryRequest{})
		if err != nil {
			return err
		}
		return receiveFiles(directory, func() (*benchpb.HistoryChunk, error) {
			timer.Reset(chunkTimeout)
			return stream.Recv()
		})
	})
}

// receiveFiles stores chunks until receive returns io.EOF. Each file appears only when it is complete.
func receiveFiles(directory string, receive func() (*benchpb.HistoryChunk, error)) error {
	partialPath := filepath.Join(directory, "partial")
	chunk, err := receive()
	for err == nil {
		name := chunk.FileName
		if name != filepath.Base(name) || (!history.IsGuestFile(name) && !history.IsReplicaFile(name)) {
			return fmt.Errorf("%.100q is not the name of a history file", name)
		}
		file, fileErr := os.OpenFile(partialPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if fileErr != nil {
			return fileErr
		}
		for ; err == nil && fileErr == nil && chunk.FileName == name; chunk, err = receive() {
			_, fileErr = file.Write(chunk.Data)
		}
		if fileErr = errors.Join(fileErr, file.Close()); fileErr == nil && (err == nil || errors.Is(err, io.EOF)) {
			fileErr = os.Rename(partialPath, filepath.Join(directory, name))
		}
		if fileErr != nil {
			return fileErr
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// EndRun makes the machine's command exit, and closes the client.
func (remote *Remote) EndRun(ctx context.Context, hasPassed bool) error {
	defer remote.connection.Close()
	return remote.retryCall(ctx, statusTimeout, func(ctx context.Context, _ *time.Timer) error {
		_, err := remote.client.EndRun(ctx, &benchpb.EndRunRequest{HasPassed: hasPassed})
		return err
	})
}
