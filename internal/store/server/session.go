package server

import (
	"context"
	"errors"
	"time"

	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/store/engine"
	"drainless/internal/store/replica"
)

// errNewIncarnation ends a stream, so that every command belongs to the
// incarnation of that stream's Hello.
var errNewIncarnation = errors.New("the node has taken a new incarnation")

// serveController runs one stream to a controller.
func (d *daemon) serveController(ctx context.Context, stream nodelink.StoreStream, address string) error {
	select {
	case <-d.incarnationSignal:
	default:
	}
	state := d.engine.GetNodeState()
	d.replicas.TakeChangedReports()
	hello := &nodepb.StoreHello{
		Features:          feature.ListNames(),
		Address:           address,
		FailureDomain:     d.config.FailureDomain,
		MountPoint:        d.mountPoint,
		Position:          encodePosition(state),
		RecoveredPosition: encodePosition(d.engine.GetRecoveredState()),
		Segments:          encodeReports(d.replicas.ListReports()),
	}
	hello.Origin = origin.New(d.config.MachineID, d.config.DataDirectory)
	hello.MachineId = hello.Origin.MachineId
	// The controller must not learn of an incarnation that a crash could undo.
	_, err := d.engine.Commit()
	d.commitSignal.raise()
	if err != nil {
		return err
	}
	if err := stream.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Hello{Hello: hello}}); err != nil {
		return err
	}

	// Recv ends when this function returns, so commands are applied here, where
	// none can outlive the stream.
	commands, receiveErrors := make(chan *nodepb.StoreCommand), make(chan error, 1)
	go func() { receiveErrors <- receiveCommands(ctx, stream, commands) }()
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	var heartbeatTime time.Time
	for {
		select {
		case err := <-receiveErrors:
			return err
		case <-d.incarnationSignal:
			return errNewIncarnation
		case command := <-commands:
			if err := d.applyCommand(command, state.Incarnation); err != nil {
				return err
			}
		case <-ticker.C:
			reports := d.replicas.TakeChangedReports()
			if len(reports) == 0 && time.Since(heartbeatTime) < nodelink.HeartbeatInterval {
				continue
			}
			if err := d.sendHeartbeat(stream, state.Incarnation, reports); err != nil {
				return err
			}
			heartbeatTime = time.Now()
		}
	}
}

func receiveCommands(ctx context.Context, stream nodelink.StoreStream, commands chan<- *nodepb.StoreCommand) error {
	for {
		command, err := stream.Recv()
		if err != nil {
			return err
		}
		select {
		case commands <- command:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applyCommand returns an error only if the command should be repeated. The
// controller does that after the next Hello.
func (d *daemon) applyCommand(command *nodepb.StoreCommand, incarnation uint64) error {
	if admit := command.GetAdmit(); admit != nil {
		d.replicas.Admit(incarnation, admit.GetIsRolledBack())
	}
	for _, token := range command.GetInstall().GetSegments() {
		if err := d.replicas.InstallSegment(token); errors.Is(err, engine.ErrFull) {
			return err
		} else if err != nil {
			d.logger.Error("cannot install a segment configuration", "error", err)
		}
	}
	for _, disk := range command.GetDelete().GetDiskIds() {
		if err := d.replicas.DeleteDisk(vdisk.ID(disk)); err != nil {
			return err
		}
	}
	return nil
}

func (d *daemon) sendHeartbeat(stream nodelink.StoreStream, incarnation uint64, reports []replica.Report) error {
	state := d.engine.GetNodeState()
	if state.Incarnation != incarnation {
		return errNewIncarnation
	}
	counters := d.replicas.GetCounters()
	heartbeat := &nodepb.StoreHeartbeat{
		Position:           encodePosition(state),
		StaleWriteCount:    counters.StaleWriteCount,
		RepairedBlockCount: counters.RepairedBlockCount,
		Segments:           encodeReports(reports),
	}
	d.fillHeartbeat(heartbeat)
	return stream.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: heartbeat}})
}

func encodePosition(state engine.NodeState) *nodepb.StorePosition {
	return &nodepb.StorePosition{Incarnation: state.Incarnation, BootCount: state.BootCount, LogPosition: state.Position}
}

func encodeReports(reports []replica.Report) []*nodepb.SegmentReport {
	encoded := make([]*nodepb.SegmentReport, len(reports))
	for i, report := range reports {
		encoded[i] = &nodepb.SegmentReport{
			DiskId:               uint64(report.Key.Disk),
			Index:                report.Key.Index,
			ConfigurationVersion: report.ConfigVersion,
			IsVoting:             report.IsVoting,
			Configuration:        report.Config,
		}
	}
	return encoded
}
