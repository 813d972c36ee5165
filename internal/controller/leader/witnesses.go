package leader

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/relay"
	"drainless/internal/controller/witness"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

// reportedStream is the stream of a store node whose position the tracker has accepted.
type reportedStream struct {
	link           *gatewayLink
	gatewaySession uint64
}

// waitUntilOpen keeps the term alive, without a core, while the records are closed.
func (l *Leader) waitUntilOpen(ctx context.Context, logger *slog.Logger) error {
	for loggedCause := ""; ; {
		l.mutex.Lock()
		l.tracker.SetTime(time.Now())
		l.tracker.RecordCommit()
		l.publishTracker()
		isOpen, cause := l.tracker.IsOpen(), l.tracker.Describe().Cause
		err := cmp.Or(l.tracker.CheckTerm(), l.checkIsolation(func() bool { return len(l.closedStatus.Controllers) > 1 }))
		l.mutex.Unlock()
		if isOpen || err != nil {
			return err
		}
		if cause != loggedCause && time.Since(l.startTime) > witness.ResponseTimeout {
			loggedCause = cause
			logger.Warn("this controller leads, and serves only the cluster's status", "cause", cause)
		}
		select {
		case <-l.writeQueued:
		case <-time.After(etcd.RenewalInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		l.mutex.Lock()
		lineage := l.tracker.PrepareWrite(nil)
		l.mutex.Unlock()
		if err := l.term.CommitLineage(ctx, lineage, nil); err != nil {
			return err
		}
	}
}

// updateTracker runs change with the mutex. Unlike update, it needs no core.
func (l *Leader) updateTracker(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.runOrFailTerm(func() { // Run reports a panic.
		l.tracker.SetTime(time.Now())
		change()
		l.publishTracker()
	})
}

// publishTracker carries out what the tracker's inputs have made due. It needs the mutex.
func (l *Leader) publishTracker() {
	for _, request := range l.tracker.TakeRequests() {
		stream, command := l.reportedStreams[request.Session], &nodepb.StoreCommand{PositionToSave: request.Position}
		stream.link.send(&relay.Envelope{Session: stream.gatewaySession, Body: &relay.Envelope_StoreCommand{StoreCommand: command}})
	}
	if l.tracker.NeedsWrite() {
		signal(l.writeQueued)
	}
	l.recordsState.Store(int32(l.tracker.GetState()))
	if l.isLoaded() && l.failure == nil {
		l.releaseWitnessedEffects()
	}
}

// GetRecordsState does not wait for the core.
func (l *Leader) GetRecordsState() apiv1.RecordsState {
	return apiv1.RecordsState(l.recordsState.Load())
}

// sendWitnessedPosition tells link that the records are open, and what its nodes may remember. It needs the mutex.
func (l *Leader) sendWitnessedPosition(link *gatewayLink) {
	position := l.tracker.GetWitnessedPosition()
	if position == nil {
		position = &nodepb.LogPosition{}
	}
	if l.tracker.IsOpen() && !proto.Equal(link.witnessedPosition, position) {
		link.witnessedPosition = position
		link.send(&relay.Envelope{Body: &relay.Envelope_WitnessedPosition{WitnessedPosition: position}})
	}
}

// sendWitnessedPositions needs the mutex.
func (l *Leader) sendWitnessedPositions() {
	for link := range l.trackedLinks {
		l.sendWitnessedPosition(link)
	}
}

// applyPositions gives the tracker its part of batch, and removes that part. It needs the mutex.
func (l *Leader) applyPositions(link *gatewayLink, batch *relay.Batch) {
	if link.reports == nil {
		return
	}
	if _, isTracked := l.trackedLinks[link]; !isTracked {
		l.trackedLinks[link] = struct{}{}
		l.tracker.RecordController(witness.Controller{Name: link.controller, MachineID: batch.Origin.GetMachineId(), FollowedPosition: batch.FollowedPosition})
		l.sendWitnessedPosition(link)
	}
	remaining := batch.Envelopes[:0]
	for _, envelope := range batch.Envelopes {
		if report := envelope.GetPositionReport(); report != nil {
			l.applyPositionReport(link, envelope, report)
		} else if position := envelope.GetStoreMessage().GetSavedPosition(); position != nil {
			l.tracker.ApplySavedPosition(link.reports[envelope.Session], position)
		} else if remaining = append(remaining, envelope); envelope.Body == nil {
			l.endReportedStream(link, envelope.Session)
		}
	}
	batch.Envelopes = remaining
}

func (l *Leader) applyPositionReport(link *gatewayLink, envelope *relay.Envelope, report *relay.PositionReport) {
	l.lastReportedStream++
	node := pki.Identity{Name: envelope.Node, Role: pki.RoleHost}
	if report.IsStore {
		node.Role = pki.RoleStore
	}
	if l.checkCertificate(node, getCertificateID(envelope)) != nil {
		return // A removed node neither witnesses nor disproves the records. Its Hello gets the refusal.
	}
	if report.IsStore {
		l.firstStoreReportTime.CompareAndSwap(nil, new(time.Now()))
	}
	switch err := l.tracker.Connect(l.lastReportedStream, node.Name, report); {
	case err == nil && report.IsStore:
		link.reports[envelope.Session], l.reportedStreams[l.lastReportedStream] = l.lastReportedStream, reportedStream{link, envelope.Session}
	case err != nil && l.isLoaded():
		l.core.Features.RecordRefusal(node, err.Error()+"; "+witness.Remedy)
	}
}

func (l *Leader) endReportedStream(link *gatewayLink, gatewaySession uint64) {
	l.tracker.Disconnect(link.reports[gatewaySession])
	delete(l.reportedStreams, link.reports[gatewaySession])
	delete(link.reports, gatewaySession)
}

// untrackLink needs the mutex.
func (l *Leader) untrackLink(link *gatewayLink) {
	for gatewaySession := range link.reports {
		l.endReportedStream(link, gatewaySession)
	}
	link.reports = nil
	delete(l.trackedLinks, link)
}
