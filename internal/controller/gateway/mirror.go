package gateway

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/relay"
	"drainless/internal/rpc/nodepb"
)

// Bounds on what a node can make the controllers store.
const (
	maxDescriptionBytes = 8 << 10
	maxQEMUSupportBytes = 64 << 10
	maxKeptMarkBytes    = 256 << 10
	maxAddressBytes     = 300
	maxHostEntryCount   = 1 << 16
)

func validateDescription(description proto.Message, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil || len(address) > maxAddressBytes {
		return status.Errorf(codes.InvalidArgument, "the Hello has the address %.100q, expected HOST:PORT", address)
	}
	if size := proto.Size(description); size > maxDescriptionBytes {
		return status.Errorf(codes.InvalidArgument, "the Hello's address, failure domain and labels have %d bytes, expected at most %d", size, maxDescriptionBytes)
	}
	return nil
}

type hostMirror struct {
	// description is the Hello without its copies and results.
	description *nodepb.HostHello
	helloTime   time.Time
	// copies is keyed by VM id, and results by attempt id.
	copies  map[uint64]*nodepb.CopyReport
	results map[uint64]*apiv1.AttemptResult
	// storedImages has, by VM id, the reports of saved images that follow each Hello of the host.
	storedImages map[uint64]*nodepb.HostMessage
}

func wrapHostMessage(message *nodepb.HostMessage) *relay.Envelope {
	return &relay.Envelope{Body: &relay.Envelope_HostMessage{HostMessage: message}}
}

func (*hostMirror) classify(message *nodepb.HostMessage) (isHello, isHeartbeat bool) {
	return message.GetHello() != nil, message.GetHeartbeat() != nil
}

func (m *hostMirror) apply(message *nodepb.HostMessage) (*relay.Envelope, error) {
	switch body := message.Body.(type) {
	case *nodepb.HostMessage_Heartbeat:
		return nil, nil
	case *nodepb.HostMessage_Hello:
		copies, results := body.Hello.Copies, body.Hello.Results
		body.Hello.Copies, body.Hello.Results = nil, nil
		m.description, m.helloTime = proto.CloneOf(body.Hello), time.Now()
		body.Hello.Copies, body.Hello.Results = copies, results
		// The leader sets the mark, so it must not take from the size that the host's settings may have.
		mark := m.description.ReleaseMark
		m.description.ReleaseMark = nil
		statuses := m.description.NetworkStatuses
		m.description.NetworkStatuses = nil
		if err := cmp.Or(validateDescription(m.description, m.description.HandoffAddress), m.applyNetworkStatuses(statuses)); err != nil {
			return nil, err
		}
		if size := proto.Size(mark); size > maxDescriptionBytes {
			return nil, status.Errorf(codes.InvalidArgument, "the Hello's release mark has %d bytes, expected at most %d", size, maxDescriptionBytes)
		}
		m.description.ReleaseMark = mark
		m.copies, m.results = map[uint64]*nodepb.CopyReport{}, map[uint64]*apiv1.AttemptResult{}
		m.storedImages = nil
		for _, report := range copies {
			m.applyCopy(report)
		}
		for _, result := range results {
			m.results[result.AttemptId] = result
		}
	case *nodepb.HostMessage_Copy:
		m.applyCopy(body.Copy)
	case *nodepb.HostMessage_ReleaseMark:
		m.description.ReleaseMark = body.ReleaseMark
	case *nodepb.HostMessage_Networks:
		if err := m.applyNetworkStatuses(body.Networks.GetStatuses()); err != nil {
			return nil, err
		}
	case *nodepb.HostMessage_QemuSupport:
		if size := proto.Size(body.QemuSupport); size > maxQEMUSupportBytes {
			return nil, status.Errorf(codes.InvalidArgument, "the host's report of its QEMU has %d bytes, expected at most %d", size, maxQEMUSupportBytes)
		}
		m.description.QemuSupport = body.QemuSupport
	case *nodepb.HostMessage_Libvirt:
		if size := proto.Size(body.Libvirt); size > maxDescriptionBytes {
			return nil, status.Errorf(codes.InvalidArgument, "the host's report of its libvirt has %d bytes, expected at most %d", size, maxDescriptionBytes)
		}
		m.description.Libvirt = body.Libvirt
	case *nodepb.HostMessage_Result:
		m.results[body.Result.AttemptId] = body.Result
	case *nodepb.HostMessage_DomainRequest:
		if body.DomainRequest.GetRequestId() == 0 { // A hook repeats any other.
			if m.storedImages == nil {
				m.storedImages = map[uint64]*nodepb.HostMessage{}
			}
			m.storedImages[body.DomainRequest.GetVmId()] = message
		}
	}
	if entryCount := len(m.copies) + len(m.results) + len(m.storedImages); entryCount > maxHostEntryCount {
		return nil, status.Errorf(codes.ResourceExhausted, "the host reports %d copies, results and saved images, expected at most %d", entryCount, maxHostEntryCount)
	}
	return wrapHostMessage(message), nil
}

func (m *hostMirror) applyNetworkStatuses(statuses []*apiv1.NetworkStatus) error {
	isValid := func(networkStatus *apiv1.NetworkStatus, name string) bool {
		return networkStatus.Name == name && proto.Size(networkStatus) <= maxDescriptionBytes
	}
	if len(statuses) > 0 && !slices.EqualFunc(statuses, m.description.Networks, isValid) {
		return status.Errorf(codes.InvalidArgument, "the host's network statuses are invalid, expected one of at most %d bytes for each network of its Hello", maxDescriptionBytes)
	}
	m.description.NetworkStatuses = statuses
	return nil
}

func (m *hostMirror) applyCopy(report *nodepb.CopyReport) {
	if report.State != nodepb.CopyState_COPY_STATE_UNSPECIFIED || report.HasEndedHere || report.HasExitingVmm || report.HasDamagedRecord ||
		len(report.UnacknowledgedPeers) > 0 || report.IsDroppedByRestart {
		m.copies[report.VmId] = report
	} else {
		delete(m.copies, report.VmId)
	}
}

func (m *hostMirror) getReplayBacklog() int {
	isBusy := len(m.results) > 0
	for _, report := range m.copies {
		isBusy = isBusy || report.OutgoingAttemptId != 0 || report.State != nodepb.CopyState_COPY_STATE_RUNNING
	}
	if isBusy {
		return busyHostReplayBacklog
	}
	return hostReplayBacklog
}

func (m *hostMirror) buildHello() *relay.Envelope {
	hello := proto.CloneOf(m.description)
	if hello.UptimeNs > 0 {
		hello.UptimeNs += int64(time.Since(m.helloTime))
	}
	hello.Copies, hello.Results = slices.Collect(maps.Values(m.copies)), slices.Collect(maps.Values(m.results))
	return wrapHostMessage(&nodepb.HostMessage{Body: &nodepb.HostMessage_Hello{Hello: hello}})
}

func (m *hostMirror) listReportsAfterHello() (reports []*relay.Envelope) {
	for _, message := range m.storedImages {
		reports = append(reports, wrapHostMessage(message))
	}
	return reports
}

func (m *hostMirror) unwrap(envelope *relay.Envelope) *nodepb.HostCommand {
	command := envelope.GetHostCommand()
	if acknowledgement := command.GetAcknowledge(); acknowledgement != nil {
		delete(m.results, acknowledgement.AttemptId)
		if report := m.copies[acknowledgement.VmId]; report.GetHasEndedHere() && report.AttemptId == acknowledgement.AttemptId {
			report = proto.CloneOf(report) // The relay may still be sending it.
			report.StoreStates, report.UefiVariables, report.SavedImage, m.copies[report.VmId] = nil, nil, nil, report
		}
	}
	return command
}

type storeMirror struct {
	// description is the Hello without its segments.
	description *nodepb.StoreHello
	helloTime   time.Time
	segments    segmentReports
	// releaseMarks are set by the leader, so they must not take from the size that the node's settings may have.
	releaseMarks *nodepb.ReleaseMarks
}

func wrapStoreMessage(message *nodepb.StoreMessage) *relay.Envelope {
	return &relay.Envelope{Body: &relay.Envelope_StoreMessage{StoreMessage: message}}
}

func (*storeMirror) classify(message *nodepb.StoreMessage) (isHello, isHeartbeat bool) {
	return message.GetHello() != nil, message.GetHeartbeat() != nil
}

func (m *storeMirror) apply(message *nodepb.StoreMessage) (*relay.Envelope, error) {
	reports := message.GetHeartbeat().GetSegments()
	if marks := cmp.Or(message.GetHello().GetReleaseMarks(), message.GetHeartbeat().GetReleaseMarks()); marks != nil {
		if size := proto.Size(marks); size > maxKeptMarkBytes {
			return nil, status.Errorf(codes.InvalidArgument, "the node's release marks have %d bytes, expected at most %d", size, maxKeptMarkBytes)
		}
		m.releaseMarks = marks
	}
	if hello := message.GetHello(); hello != nil {
		reports, hello.Segments, hello.SteadySegments = hello.Segments, nil, nil
		m.description, m.helloTime = proto.CloneOf(hello), time.Now()
		hello.Segments, m.description.ReleaseMarks = reports, nil
		if hello.Position == nil {
			return nil, status.Error(codes.InvalidArgument, "the Hello has no position")
		}
		if err := validateDescription(m.description, hello.Address); err != nil {
			return nil, err
		}
		m.segments = newSegmentReports(reports)
		hello.PackReports()
		return wrapStoreMessage(message), nil
	}
	if position := message.GetHeartbeat().GetPosition(); position != nil && position.Incarnation == m.description.Position.Incarnation {
		m.description.Position = position
	}
	for _, report := range reports {
		m.segments.add(report)
	}
	return wrapStoreMessage(message), nil
}

func (*storeMirror) getReplayBacklog() int { return storeReplayBacklog }

func (m *storeMirror) buildHello() *relay.Envelope {
	hello := proto.CloneOf(m.description)
	if hello.ProcessAgeNs > 0 {
		hello.ProcessAgeNs += int64(time.Since(m.helloTime))
	}
	hello.ReleaseMarks = m.releaseMarks
	m.segments.addToHello(hello)
	return wrapStoreMessage(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: hello}})
}

func (*storeMirror) listReportsAfterHello() []*relay.Envelope { return nil }

func (m *storeMirror) unwrap(envelope *relay.Envelope) *nodepb.StoreCommand {
	command := envelope.GetStoreCommand()
	for _, diskID := range command.GetDelete().GetDiskIds() {
		m.segments.deleteDisk(diskID)
	}
	return command
}

func (*hostMirror) buildHeartbeatAnswer(position *nodepb.LogPosition, revocationDigest uint64) *nodepb.HostCommand {
	return &nodepb.HostCommand{CommittedPosition: position, RevocationDigest: revocationDigest}
}

func (*storeMirror) buildHeartbeatAnswer(position *nodepb.LogPosition, revocationDigest uint64) *nodepb.StoreCommand {
	return &nodepb.StoreCommand{CommittedPosition: position, RevocationDigest: revocationDigest}
}

func (m *hostMirror) buildPositionReport() *relay.PositionReport {
	return &relay.PositionReport{HasData: len(m.copies) > 0}
}

func (m *storeMirror) buildPositionReport() *relay.PositionReport {
	return &relay.PositionReport{
		IsStore: true, HasData: m.segments.count() > 0,
		Incarnation: m.description.Position.Incarnation, FailureDomain: m.description.FailureDomain, MachineId: m.description.MachineId,
	}
}
