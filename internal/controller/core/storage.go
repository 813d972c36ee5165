package core

import (
	"time"

	"github.com/tidwall/btree"

	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/grants"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/core/snapshots"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
)

type storeService = segments.Service

// storageState is the part of Core that connects disks to package segments.
type storageState struct {
	storeService
	storage     *segments.Manager
	disks       map[uint64]*disk
	disksByName btree.Map[string, *disk]
	grants      *grants.Manager
	Snapshots   *snapshots.Manager
	// hostProbes are the open ones of CheckHostSilence.
	hostProbes []*hostProbe
	// probeSessions has the session of each connected store node that answers them, by name.
	probeSessions map[string]Session
}

func (c *Core) loadStores(index *Index, records []record.Record) {
	c.storage = index.segments.NewManager(segments.Config{
		Environment: storageEnvironment{c}, Writes: c.writes, Random: c.config.Random, Signer: c.config.Signer, Verifier: c.config.Verifier,
		Logger: c.config.Logger, DeadAfter: c.config.StoreDeadAfter, MaxRebuilds: c.config.MaxRebuilds, MinRebalanceBytes: c.config.MinRebalanceBytes,
		MaxCellHostCount: c.config.MaxCellHostCount,
	}, record.Select[*record.Store](records))
	c.storeService = segments.NewService(c.storage, c.requests, func(s *segments.Store) { c.Machines.ApproveStore(s) })
	c.Snapshots = loadSnapshots(c, index.snapshots, records)
}

// ConnectStore answers the Hello that starts session.
func (c *Core) ConnectStore(name string, session Session, hello *nodepb.StoreHello) {
	c.applyNodeTerm(name, func() record.Record { return c.storage.GetOrAddStore(name).Store }, hello.HighestTerm)
	c.Machines.RecordProcessAge(pki.Identity{Role: pki.RoleStore, Name: name}, hello.ProcessAgeNs)
	c.storage.ConnectStore(name, uint64(session), hello)
	c.Snapshots.ConnectStore(name, uint64(session))
	if s, _ := c.storage.GetStores().Get(name); s != nil && s.HasSession(uint64(session)) {
		c.Machines.AddMarkKeeper(name, hello.ReleaseMarks, func(command *nodepb.StoreCommand) { storageEnvironment{c}.Send(uint64(session), command) })
	}
	if delete(c.probeSessions, name); hello.CanProbeHosts {
		c.probeSessions[name] = session
	}
}

// MayHaveDeferredHellos reports whether the absence of a node may be only the leader's backlog.
func (c *Core) MayHaveDeferredHellos() bool { return c.storage.MayHaveDeferredHellos() }

// DisconnectStore ends the store's session.
func (c *Core) DisconnectStore(name string) {
	c.storage.DisconnectStore(name)
	c.Snapshots.DisconnectStore(name)
	delete(c.probeSessions, name)
}

// HandleStoreHeartbeat applies a heartbeat of the store's current session.
func (c *Core) HandleStoreHeartbeat(name string, heartbeat *nodepb.StoreHeartbeat) {
	c.storage.HandleHeartbeat(name, heartbeat)
	c.Snapshots.HandleHeartbeat(name, heartbeat)
	c.Machines.ApplyKeptMarks(name, heartbeat.ReleaseMarks)
	for _, contact := range heartbeat.HostContacts {
		c.applyHostContact(name, contact)
	}
}

// storageEnvironment implements segments.Environment.
type storageEnvironment struct{ c *Core }

func (e storageEnvironment) GetTime() time.Time               { return e.c.clock.Now() }
func (e storageEnvironment) EndWrite()                        { e.c.writes.Flush() }
func (e storageEnvironment) IsDiskDeleted(diskID uint64) bool { return e.c.hasTombstone(diskID) }

func (e storageEnvironment) IsDeletionRestored(diskID uint64) bool {
	return e.c.hasRestoredTombstone(diskID)
}
func (e storageEnvironment) WithdrawDeletion(diskID uint64) { e.c.withdrawTombstone(diskID) }

func (e storageEnvironment) CountHosts() int { return len(e.c.hosts) }

func (e storageEnvironment) GetDiskUser(diskID uint64) (hostName string, key cells.Key) {
	if v := e.c.disks[diskID].vm; v != nil && v.IsActive {
		return v.Owner.Host, cells.GetVMKey(v.Spec.Id)
	}
	return "", 0
}

func (e storageEnvironment) IsFeatureEnabled(f feature.Feature) bool {
	return e.c.Features.IsEnabled(f)
}

func (e storageEnvironment) Schedule(deadline time.Time, callback func()) {
	e.c.clock.Schedule(deadline, callback)
}

func (e storageEnvironment) Send(session uint64, storeCommand *nodepb.StoreCommand) {
	storeCommand.Term = e.c.config.Term
	e.c.writes.SendToStore(Session(session), storeCommand)
}

func (e storageEnvironment) NotifyDisk(diskID uint64, hasNewConfiguration bool) {
	applyDiskChange(e.c, e.c.disks[diskID], hasNewConfiguration)
	if v := e.c.disks[diskID].vm; v != nil && hasNewConfiguration {
		v.configurationUnixNs = e.c.clock.Now().UnixNano()
		e.c.vmQueue.Push(v)
	} else if v != nil && v.Start != nil {
		e.c.queueVMSoon(v) // One store node has the disks of thousands.
	}
}

func (e storageEnvironment) HasGrantEnded(diskID uint64, grantNumber uint32) bool {
	return e.c.disks[diskID].ledger.HasGrantEnded(grantNumber)
}

func (e storageEnvironment) IsDiskUnusedSince(diskID uint64, grantNumber uint32) bool {
	return e.c.disks[diskID].ledger.IsUnusedSince(grantNumber)
}

func (e storageEnvironment) GetSupersededGrant(diskID uint64) (number uint32, isProvisional bool) {
	d := e.c.disks[diskID]
	latestNumber := d.LastGrantNumber
	switch v := d.vm; {
	case v != nil && v.IsActive:
		latestNumber = v.Owner.GetGrantNumber() // The grants of its open and failed attempts are higher.
	case d.OperatorGrantNumber != 0:
		latestNumber = d.OperatorGrantNumber
	case v != nil:
		latestNumber, isProvisional = v.LastGrantNumber, v.grants.IsStale()
	}
	return max(latestNumber, 1) - 1, isProvisional
}

func (e storageEnvironment) EndOverdueGrant(diskID uint64) {
	e.c.disks[diskID].ledger.EndOverdueOperatorGrant()
}

func (e storageEnvironment) IsStoreRebooting(name string) bool {
	return e.c.Machines.IsStoreRebooting(name)
}
func (e storageEnvironment) IsStoreDown(name string) bool  { return e.c.Machines.IsStoreDown(name) }
func (e storageEnvironment) NotifyStore(s *segments.Store) { e.c.Machines.UpdateStore(s) }

func (e storageEnvironment) NotifyTopic(topic Topic) { e.c.config.Sink.Notify(topic) }

func (e storageEnvironment) RecordRefusal(name, cause string) {
	e.c.Features.RecordRefusal(pki.Identity{Name: name, Role: pki.RoleStore}, cause)
}
