package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core"
	"drainless/internal/controller/core/cells"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/diskplan"
	"drainless/internal/testing/simhost"
)

const (
	simulatedPool   = "simulated"
	vmsPerHost      = 15
	hostsPerDomain  = 40
	hostMemoryBytes = 512 << 30
	hostCPUCount    = 64
	// The first VM of each host is in a group with those of groupSize-1 other hosts.
	groupSize = 3
	// The replicas have equal data, which fills usedStoreShare of the store nodes.
	usedStoreShare    = 0.6
	seededGrantNumber = 2
	// seededQuotaBytes is the default of --etcd-quota.
	seededQuotaBytes = 16 << 30
)

var vmGibibytes = []uint64{2, 2, 2, 4, 4, 4, 4, 8, 8, 16, 32}

func formatHostName(index int) string  { return fmt.Sprintf("simulated-%05d", index) }
func formatStoreName(index int) string { return fmt.Sprintf("simulated-store-%d", index) }
func formatVMName(index int) string    { return fmt.Sprintf("simulated-vm-%06d", index) }

// The simulated nodes check a token's fields and not its signature.
func signInsecurely([]byte) []byte      { return make([]byte, ed25519.SignatureSize) }
func verifyInsecurely(_, _ []byte) bool { return true }

// seeder has the records of a fleet in which every VM has been stopped once and runs again.
type seeder struct {
	settings
	layout                                cells.Layout
	cells                                 []*cellSeeder
	stores                                []*simhost.Store
	records                               []record.Change
	vmCount, segmentCount, storePairCount int
}

// cellSeeder places the disks of one cell. The cells share no store node, so they run in parallel.
type cellSeeder struct {
	random  *rand.Rand
	planner *diskplan.Planner
	vms     []*record.Vm
	disks   []*segments.Disk
	// cutIDs is keyed by disk id.
	cutIDs map[uint64][]uint64
	// storePairs has each two store nodes that share a segment, ordered by name.
	storePairs map[[2]string]bool
	records    []record.Change
}

// seedNodes adds the nodes to world, and builds all records.
func seedNodes(world *simhost.World, config settings) (*seeder, error) {
	s := &seeder{settings: config, layout: cells.NewLayout(config.hostCount+config.realHostCount, 0)}
	for range s.layout.GetCount() {
		random := rand.New(rand.NewPCG(world.Random.Uint64(), 0))
		s.cells = append(s.cells, &cellSeeder{random: random, planner: diskplan.New(random), storePairs: map[[2]string]bool{}, cutIDs: map[uint64][]uint64{}})
	}
	for index := range s.getStoreCount() {
		store := world.AddStore(formatStoreName(index), diskplan.FormatRack(index, s.getStoreCount()))
		store.Health.CapacityBytes = diskplan.StoreCapacityBytes
		s.stores = append(s.stores, store)
		s.records = append(s.records, record.Encode(s.getCell(store.Name).planner.AddStore(store.Name, store.Address, store.FailureDomain, store.GetIncarnation())))
	}
	deviation := 0
	for index := range s.hostCount {
		// Each pair of hosts has twice vmsPerHost.
		if deviation = -deviation; index%2 == 0 {
			deviation = world.Random.IntN(11)
		}
		s.addHost(world, index, vmsPerHost+deviation, fmt.Sprintf("group-%d", index%max(s.hostCount/groupSize, 1)))
	}
	var group errgroup.Group
	for _, cell := range s.cells {
		group.Go(func() error { return cell.placeDisks(s.diskMebibytes<<20, s.snapshotsPerVM) })
	}
	err := group.Wait()
	for _, cell := range s.cells {
		s.records, cell.records = append(s.records, cell.records...), nil
		s.storePairCount += len(cell.storePairs)
		for _, disk := range cell.disks {
			s.segmentCount += len(disk.Segments)
		}
	}
	for _, store := range s.stores {
		store.ReplicaBytes = uint64(usedStoreShare * diskplan.StoreCapacityBytes * float64(len(s.stores)) / float64(vdisk.ReplicaCount*s.segmentCount))
	}
	return s, err
}

func (s *seeder) getCell(nodeName string) *cellSeeder {
	return s.cells[s.layout.GetIndex(cells.HashName(nodeName))]
}

func (s *seeder) addHost(world *simhost.World, index, vmCount int, group string) {
	h, random := world.AddHost(formatHostName(index), hostMemoryBytes, hostCPUCount), world.Random
	h.FailureDomain, h.Labels = fmt.Sprintf("rack-%d", index/hostsPerDomain), map[string]string{"pool": simulatedPool}
	s.records = append(s.records, record.Encode(&record.Host{
		Name: h.Name, BootId: h.GetBootID(), HandoffAddress: h.Name + ":1", MemoryBytes: h.MemoryBytes, CpuCount: h.CPUCount, FailureDomain: h.FailureDomain, Labels: h.Labels,
		Features: feature.ListNames(),
	}))
	for cell := s.getCell(h.Name); vmCount > 0; vmCount, group = vmCount-1, "" {
		gibibytes := vmGibibytes[random.IntN(len(vmGibibytes))]
		cell.vms = append(cell.vms, &record.Vm{
			Spec: &apiv1.VmSpec{
				Id: s.layout.MoveID(random.Uint64(), cells.HashName(h.Name)), Name: formatVMName(s.vmCount),
				MemoryBytes: gibibytes << 30, VcpuCount: uint32(gibibytes / 2), Group: group, Pool: simulatedPool,
			},
			Owner:        &record.Holder{Host: h.Name, BootId: h.GetBootID(), GrantNumber: seededGrantNumber, AttemptId: random.Uint64()},
			CreateUnixNs: world.Now().UnixNano(), IsActive: true, LastGrantNumber: seededGrantNumber, StartGrantNumber: seededGrantNumber, StoppedGrantNumber: seededGrantNumber - 1,
		})
		s.vmCount++
	}
}

// placeDisks gives each VM one disk of diskBytes or, if that is zero, those of the target fleet.
func (c *cellSeeder) placeDisks(diskBytes uint64, snapshotsPerVM int) error {
	for _, v := range c.vms {
		sizes := []uint64{diskBytes}
		if diskBytes == 0 {
			sizes = nil
			for range diskplan.DisksPerVM {
				sizes = append(sizes, diskplan.DrawDiskBytes(c.random))
			}
		}
		for index, sizeBytes := range sizes {
			disk, err := c.planner.AddDisk(fmt.Sprint(v.Spec.Name, "-", index), sizeBytes)
			if err == nil {
				err = c.planner.RecordStop(disk, v.Owner.Host, v.Owner.BootId)
			}
			if err != nil {
				return fmt.Errorf("place disk %d of %s: %w", index, v.Spec.Name, err)
			}
			c.addStorePairs(disk)
			v.Spec.Disks = append(v.Spec.Disks, &apiv1.DiskSpec{Id: disk.Id, Name: disk.Name, SizeBytes: sizeBytes, QueueCount: 8, QueueDepth: 128})
			c.disks, c.records = append(c.disks, disk), append(c.records, record.Encode(disk.Disk))
		}
		c.records = append(c.records, record.Encode(v))
	}
	for _, v := range c.vms {
		for _, snapshot := range diskplan.BuildSnapshots(c.random, v.Spec, snapshotsPerVM) {
			c.records = append(c.records, record.Encode(snapshot))
			for _, disk := range snapshot.Disks {
				c.cutIDs[disk.Id] = append(c.cutIDs[disk.Id], snapshot.CutId)
			}
		}
	}
	return nil
}

func (c *cellSeeder) addStorePairs(disk *segments.Disk) {
	for _, segment := range disk.Segments {
		for slot, member := range segment.Members {
			peer := segment.Members[(slot+1)%vdisk.ReplicaCount]
			c.storePairs[[2]string{min(member.Store, peer.Store), max(member.Store, peer.Store)}] = true
		}
	}
}

// fillNodes gives the simulated nodes their replicas and their running VMs.
func (s *seeder) fillNodes(world *simhost.World) {
	for _, cell := range s.cells {
		for _, disk := range cell.disks {
			configs := make([]vdisk.SegmentConfig, len(disk.Segments))
			for index := range configs {
				configs[index] = disk.BuildConfiguration(index)
				world.FoundSegment(configs[index])
			}
			if cutIDs := cell.cutIDs[disk.Id]; len(cutIDs) > 0 {
				world.SeedCuts(configs, cutIDs)
			}
		}
		for _, v := range cell.vms {
			owner := v.Owner
			assignment := &nodepb.Assignment{Spec: v.Spec, AttemptId: owner.AttemptId, GrantNumber: owner.GrantNumber, BootId: owner.BootId}
			for _, disk := range v.Spec.Disks {
				grant := vdisk.Grant{Disk: vdisk.ID(disk.Id), Number: owner.GrantNumber, Host: owner.Host, BootID: owner.BootId, Attempt: owner.AttemptId}
				assignment.Disks = append(assignment.Disks, &nodepb.DiskAssignment{Grant: vdisk.SignToken(signInsecurely, grant)})
			}
			// A host that has never connected has the nil link.
			world.GetHost(owner.Host).HandleCommand(nil, &nodepb.HostCommand{Body: &nodepb.HostCommand_Start{Start: &nodepb.StartCopy{Assignment: assignment}}})
			world.RunUntil(world.Now().Add(time.Microsecond))
		}
	}
	s.cells = nil
}

// seedEtcd founds the controllers' etcd cluster in their data directories, and commits records to it.
func (b *benchmark) seedEtcd(ctx context.Context, plan *cluster.Plan, records []record.Change) error {
	controllers := plan.Nodes[:b.controllerCount]
	var peers []string
	for _, node := range controllers {
		peers = append(peers, node.Name+"="+node.EtcdPeerAddress)
	}
	logger := slog.New(slog.DiscardHandler)
	members := make([]*etcd.Member, len(controllers))
	defer func() {
		for _, member := range members {
			if member != nil {
				member.Close()
			}
		}
	}()
	group, groupCtx := errgroup.WithContext(ctx)
	for index, node := range controllers {
		group.Go(func() error {
			credentials, err := issueCredentials(b.getAuthorityDirectory(), b.credentialsDirectory, node.Role, node.Name)
			if err == nil {
				members[index], err = etcd.StartMember(groupCtx, etcd.MemberConfig{
					Credentials: credentials, Transport: transport.New(credentials, nil), Logger: logger, ControllerAddress: node.Address,
					DataDirectory: filepath.Join(b.directory, "data", node.Name), PeerListen: node.EtcdPeerAddress, Cluster: peers, QuotaBytes: seededQuotaBytes,
				})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	election := etcd.NewElection(members[0].Client, "seed", controllers[0].Address, nil, logger)
	election.NewIndex = func() etcd.Index { return core.NewIndex() } // It shares the segments that a further term reads.
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for len(records) > 0 {
		term, _, err := election.WaitForTerm(ctx)
		if err != nil {
			return err
		}
		if records, err = commitRecords(ctx, term, records); err != nil {
			b.printProgress("%d records remain for a new term: %v", len(records), err)
		}
		term.End(true)
	}
	return nil
}

func commitRecords(ctx context.Context, term *etcd.Term, records []record.Change) (remaining []record.Change, err error) {
	for len(records) > 0 {
		count := 0
		for batchBytes := 0; count < min(len(records), etcd.MaxBatchChanges) && batchBytes < etcd.MaxBatchBytes; count++ {
			batchBytes += len(records[count].Key) + len(records[count].Value)
		}
		if err := term.Commit(ctx, records[:count]); err != nil {
			return records, err
		}
		records = records[count:]
	}
	return nil, nil
}

func issueCredentials(authorityDirectory, parentDirectory string, role pki.Role, name string) (*pki.Credentials, error) {
	directory := filepath.Join(parentDirectory, name)
	if err := pki.Issue(authorityDirectory, directory, role, name); err != nil {
		return nil, err
	}
	return pki.Load(directory)
}
