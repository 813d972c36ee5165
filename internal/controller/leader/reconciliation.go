//revive:disable:exported The generated interface fixes these names, and operator.proto documents them.

package leader

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/access"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/apicall"
	"drainless/internal/controller/record"
	"drainless/internal/controller/witness"
	"drainless/internal/platform/clock"
)

// EmptyRecordsDelay is longer than a node's wait between two connection attempts. Records without witnesses, such as empty ones, are open
// at once, but answer only after it, so that a wiped controller normally gives the cause and not an empty list.
const EmptyRecordsDelay = 2500 * time.Millisecond

// minStoreCount is the number of store nodes in the smallest replicated cluster.
const minStoreCount = 3

var errAwaitingReports = status.Error(codes.Unavailable, "the leader has just started, and waits for the store nodes to check its records")

// getElectedLeader returns the leader, whose records may be closed.
func (s *Service) getElectedLeader() (*Leader, error) {
	switch l := s.Elected.Load(); {
	case l == nil:
		return nil, errNotLeader
	case l.isAwaitingReports():
		return nil, errAwaitingReports
	default:
		return l, nil
	}
}

func (s *Service) admitCall(ctx context.Context) (*Leader, error) {
	l, err := s.getElectedLeader()
	if err != nil {
		return nil, err
	}
	if l.GetRecordsState() != apiv1.RecordsState_RECORDS_STATE_UNWITNESSED || !isReadCall(ctx) {
		if err := l.checkRecords(); err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
	if !l.isLoaded() {
		return nil, errNotLeader
	}
	l.apiCallCount.Add(1)
	return l, nil
}

func isReadCall(ctx context.Context) bool {
	method, _ := grpc.Method(ctx)
	return access.IsReadMethod(method)
}

// isAwaitingReports is true while the nodes that are running may not have reached a new leader yet.
func (l *Leader) isAwaitingReports() bool {
	switch age := time.Since(l.startTime); l.GetRecordsState() {
	case apiv1.RecordsState_RECORDS_STATE_AWAITING_WITNESSES, apiv1.RecordsState_RECORDS_STATE_AWAITING_CONFIRMATION:
		return age < witness.ResponseTimeout
	default:
		return l.lacksWitnesses && age < EmptyRecordsDelay && l.countReportedStreams() < minStoreCount
	}
}

func (l *Leader) countReportedStreams() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.reportedStreams)
}

func (l *Leader) describeRecords() (result *apiv1.Reconciliation) {
	l.updateTracker(func() { result = l.tracker.Describe() })
	return result
}

func (l *Leader) checkRecords() error {
	if l.GetRecordsState() != apiv1.RecordsState_RECORDS_STATE_OPEN {
		if cause := l.describeRecords().Cause; cause != "" {
			return errors.New(cause)
		}
	}
	return nil
}

// CheckRecords fails while this controller leads, and its records are closed or have no witness.
func (s *Service) CheckRecords() error {
	if l := s.Elected.Load(); l != nil {
		return l.checkRecords()
	}
	return nil
}

// WaitAndCheckRecords fails if the records are closed once the running nodes have had the time to report.
func (s *Service) WaitAndCheckRecords(ctx context.Context) error {
	for l := s.Elected.Load(); l != nil && l.GetRecordsState() != apiv1.RecordsState_RECORDS_STATE_UNWITNESSED; {
		if !l.isAwaitingReports() {
			return l.checkRecords()
		}
		if err := clock.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) GetClusterStatus(ctx context.Context, _ *apiv1.GetClusterStatusRequest) (result *apiv1.ClusterStatus, err error) {
	l, err := s.getElectedLeader()
	if err != nil {
		return nil, err
	}
	l.apiCallCount.Add(1)
	state := l.GetRecordsState()
	if l.isLoaded() {
		return runQuery(ctx, l, callOptions{skipsCommit: state != apiv1.RecordsState_RECORDS_STATE_OPEN}, func(*core.Core) (core.Query[*apiv1.ClusterStatus], error) {
			return apicall.NewReadyQuery(l.getClusterStatus()), nil
		})
	}
	l.updateTracker(func() {
		if err = errNotLeader; !l.tracker.IsOpen() {
			result, err = proto.CloneOf(l.closedStatus), nil
			l.addLeaderStatus(result)
		}
	})
	return result, err
}

// newClosedStatus returns what index and the other records show without a core.
func newClosedStatus(index *core.Index, records []record.Record) *apiv1.ClusterStatus {
	result := &apiv1.ClusterStatus{}
	index.AddCounts(result)
	for _, value := range records {
		switch value := value.(type) {
		case *record.Controller:
			result.Controllers = append(result.Controllers, &apiv1.ControllerStatus{Name: value.Name, Address: value.Address})
		case *record.Host:
			if !value.IsRemoved {
				result.HostCount++
			}
		case *record.Store:
			result.StoreCount++
		}
	}
	// No store node has reported, so no segment is known to be healthy.
	result.DegradedSegmentCount, result.UnreportedSegmentCount = result.SegmentCount, result.SegmentCount
	return result
}

func (s *Service) ReconcileCluster(ctx context.Context, request *apiv1.ReconcileClusterRequest) (*apiv1.Reconciliation, error) {
	l, err := s.getElectedLeader()
	if err != nil {
		return nil, err
	}
	if mayConfirm, err := s.waitForNodeRevocations(ctx, l); err != nil {
		return nil, err
	} else if !mayConfirm && request.ConfirmationCode != "" {
		return nil, status.Error(codes.FailedPrecondition, noStoreCause)
	} else if !mayConfirm {
		records := l.describeRecords()
		records.Cause, records.ConfirmationCode = records.Cause+". "+noStoreCause, ""
		return records, nil
	}
	if request.ConfirmationCode != "" {
		var isApplied bool
		l.updateTracker(func() { isApplied, err = l.tracker.Confirm(request.ConfirmationCode) })
		if err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		} else if !isApplied {
			return nil, status.Error(codes.Unavailable, "the confirmation starts a new term; repeat the call")
		}
	}
	return l.describeRecords(), nil
}
