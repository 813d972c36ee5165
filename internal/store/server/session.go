package server

import (
	"context"
	"time"

	"drainless/internal/platform/sliceset"
	"drainless/internal/rpc/nodelink"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/origin"
	"drainless/internal/store/pool"
	"drainless/internal/store/replica"
	"drainless/internal/store/worker"
)

// serveController runs one stream to a controller.
func (d *daemon) serveController(ctx context.Context, stream nodelink.StoreStream, address string) error {
	select {
	case <-d.incarnationSignal:
	default:
	}
	session, hello := d.replicas.OpenSession()
	hello.Address, hello.FailureDomain, hello.MountPoint = address, d.config.FailureDomain, d.mountPoint
	hello.Origin = origin.New(d.config.MachineID, d.config.DataDirectory)
	hello.MachineId, hello.ProcessAgeNs, hello.CanProbeHosts = hello.Origin.MachineId, int64(origin.GetProcessAge()), true
	hello.ReleaseMarks = d.marks.GetMarks()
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
	tasks := worker.NewRunner(pool.Config{Transport: d.config.Transport, Verifier: d.config.Credentials.GrantVerifier(), Logger: d.logger})
	defer tasks.Close()
	var heartbeatTime time.Time
	var probedHosts []string
	var packsSnapshots bool
	var unreportedMarks *nodepb.ReleaseMarks
	for {
		select {
		case err := <-receiveErrors:
			return err
		case <-d.incarnationSignal:
			return replica.ErrNewIncarnation
		case command := <-commands:
			if err := session.ApplyCommand(command); err != nil {
				return err
			}
			if admission := command.GetAdmit(); admission != nil {
				packsSnapshots = admission.TakesPackedSnapshots
			}
			if mark := command.GetSetReleaseMark(); mark != nil {
				d.marks.Put(mark)
				unreportedMarks = d.marks.GetMarks()
			}
			if tasks.ApplyCommand(ctx, command); command.ProbedHost != "" {
				probedHosts = sliceset.Add(probedHosts, command.ProbedHost)
			}
		case <-ticker.C:
			heartbeat, err := session.CreateHeartbeat()
			if err != nil {
				return err
			}
			if len(heartbeat.Segments)+len(heartbeat.Snapshots)+len(probedHosts) == 0 && unreportedMarks == nil && !tasks.HasEndedTask() && time.Since(heartbeatTime) < nodelink.HeartbeatInterval {
				continue
			}
			d.fillHeartbeat(heartbeat)
			heartbeat.Tasks = tasks.TakeReports()
			heartbeat.ReleaseMarks, unreportedMarks = unreportedMarks, nil
			for _, name := range probedHosts {
				heartbeat.HostContacts = append(heartbeat.HostContacts, d.hostLinks.getContact(name))
			}
			if probedHosts = nil; packsSnapshots {
				heartbeat.PackSnapshots()
			}
			if err := stream.Send(&nodepb.StoreMessage{Body: &nodepb.StoreMessage_Heartbeat{Heartbeat: heartbeat}}); err != nil {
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
