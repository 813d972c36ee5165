package coretest

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/record"
	"drainless/internal/handoff"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/simhost"
)

// ConfirmRunningHostDown confirms h down while its guests keep running.
func (c *Cluster) ConfirmRunningHostDown(h *simhost.Host) {
	c.T.Helper()
	h.MayBeSuperseded = true
	c.SetReachable(h, false)
	c.ConfirmDown(h)
}

// ReconnectHost restores the link of h, and waits until the leader has acted on its Hello.
func (c *Cluster) ReconnectHost(h *simhost.Host) {
	c.SetReachable(h, true)
	c.Sleep(time.Second)
}

// SeedCount is the number of seeds of each test with random faults.
var SeedCount = flag.Uint64("seeds", 40, "number of seeds of the tests with random faults")

// StartVM waits until the VM runs. An empty host lets the leader choose.
func (c *Cluster) StartVM(name, host string) *apiv1.Vm {
	c.T.Helper()
	return MustCall(c, (*core.Core).StartVM, &apiv1.StartVmRequest{Name: name, Host: host, Wait: true})
}

// Short names of the states of VMs and attempts.
const (
	StateRunning = apiv1.VmState_VM_STATE_RUNNING
	StateLost    = apiv1.VmState_VM_STATE_LOST
	StateStopped = apiv1.VmState_VM_STATE_STOPPED
	StatePaused  = apiv1.VmState_VM_STATE_PAUSED

	MigrationCompleted    = apiv1.MigrationState_MIGRATION_STATE_COMPLETED
	MigrationInDoubt      = apiv1.MigrationState_MIGRATION_STATE_IN_DOUBT
	MigrationUnresolvable = apiv1.MigrationState_MIGRATION_STATE_UNRESOLVABLE
	MigrationFinishing    = apiv1.MigrationState_MIGRATION_STATE_FINISHING
	MigrationAbandoned    = apiv1.MigrationState_MIGRATION_STATE_ABANDONED
)

// InjectAt runs fault once, just after h has sent its next message of kind.
func (c *Cluster) InjectAt(h *simhost.Host, kind handoff.Kind, fault func()) {
	h.OnPhase = func(sent handoff.Kind) {
		if sent == kind {
			h.OnPhase = nil
			c.World.Schedule(0, fault)
		}
	}
}

// StartMigration requests a move and does not wait for it.
func (c *Cluster) StartMigration(name, destination string) {
	c.T.Helper()
	MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: name, Destination: destination})
}

// MigrateVM waits until the VM has moved.
func (c *Cluster) MigrateVM(name, destination string) *apiv1.MigrateVmResponse {
	c.T.Helper()
	return MustCall(c, (*core.Core).MigrateVM, &apiv1.MigrateVmRequest{Name: name, Destination: destination, Wait: true})
}

// RestoreEtcd starts a new generation from backup. A leader gives the core outdated records in no other way, whether or not a restore has marked them.
func (c *Cluster) RestoreEtcd(backup map[string][]byte) {
	c.Term, c.Etcd = nil, backup
	c.Etcd = c.TakeMarkedBackup()
	c.StartController()
}

// recordingSink keeps the commands to each session.
type recordingSink struct {
	DiscardSink
	Commands map[core.Session][]*nodepb.HostCommand
}

func (s recordingSink) SendToHost(session core.Session, command *nodepb.HostCommand) {
	s.Commands[session] = append(s.Commands[session], command)
}

// ScriptedLeader is a core whose hosts send only what the test specifies.
type ScriptedLeader struct {
	*core.Core
	Sink recordingSink
}

// LoadLeader returns a leader with records and without simulated nodes.
func LoadLeader(t *testing.T, verifier vdisk.Verifier, records []record.Record) ScriptedLeader {
	sink := recordingSink{Commands: map[core.Session][]*nodepb.HostCommand{}}
	loaded, err := core.New(core.Config{
		Sink: sink, Random: rand.New(rand.NewPCG(1, 1)), Signer: SignInsecurely, Verifier: verifier,
		Logger: slog.New(slog.DiscardHandler), MigrationHistory: 10,
	}, records, time.Unix(1, 0))
	require.NoError(t, err)
	return ScriptedLeader{loaded, sink}
}

// ConnectAndDescribe sends hello, and answers each DescribeCopy with grants.
func (l ScriptedLeader) ConnectAndDescribe(name string, session core.Session, hello *nodepb.HostHello, grants ...vdisk.Grant) {
	l.ConnectHost(name, "", session, hello)
	l.DescribeCopies(name, session, grants...)
}

// DescribeCopies answers the leader's requests for the host's assignments with grants.
func (l ScriptedLeader) DescribeCopies(name string, session core.Session, grants ...vdisk.Grant) {
	assignment := &nodepb.Assignment{}
	for _, grant := range grants {
		assignment.Disks = append(assignment.Disks, &nodepb.DiskAssignment{Grant: vdisk.SignToken(SignInsecurely, grant)})
	}
	l.Settle()
	for _, command := range l.Sink.Commands[session] {
		if command.GetDescribe() != nil {
			reply := &nodepb.CommandReply{CommandId: command.CommandId, Assignment: assignment}
			l.HandleHostMessage(name, &nodepb.HostMessage{Body: &nodepb.HostMessage_Reply{Reply: reply}})
		}
	}
	l.Settle()
}

// GetVM returns the leader's view of the VM.
func (l ScriptedLeader) GetVM(t *testing.T) *apiv1.Vm {
	l.Settle()
	view, err := l.Core.GetVM(&apiv1.GetVmRequest{Name: "vm"})
	require.NoError(t, err)
	return view
}

// NewRunningHello returns the Hello of a host that runs the VM under grant.
func NewRunningHello(vmID uint64, grant vdisk.Grant) *nodepb.HostHello {
	return &nodepb.HostHello{BootId: grant.BootID, Copies: []*nodepb.CopyReport{
		{VmId: vmID, State: nodepb.CopyState_COPY_STATE_RUNNING, GrantNumber: grant.Number, AttemptId: grant.Attempt},
	}}
}
