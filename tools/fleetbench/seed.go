package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/core/segments"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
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
)

var vmGibibytes = []uint64{2, 2, 2, 4, 4, 4, 4, 8, 8, 16, 32}

func formatHostName(index int) string  { return fmt.Sprintf("simulated-%05d", index) }
func formatStoreName(index int) string { return fmt.Sprintf("simulated-store-%d", index) }
func formatVMName(index int) string    { return fmt.Sprintf("simulated-vm-%06d", index) }

// The simulated nodes check a token's fields and not its signature.
func signInsecurely([]byte) []byte      { return make([]byte, ed25519.SignatureSize) }
func verifyInsecurely(_, _ []byte) bool { return true }

// seeder gives the simulated nodes their VMs and replicas, and collects the matching records.
type seeder struct {
	world   *simhost.World
	planner *diskplan.Planner
	stores  []*simhost.Store
	records []record.Change
	// disks have no replicas until foundSegments.
	disks []*segments.Disk
	// diskBytes is the size of each VM's only disk. If it is zero, the disks are those of the target fleet.
	diskBytes             uint64
	vmCount, segmentCount int
}

// seedWorld needs the real signer, since the leader verifies the configurations when it surveys a disk.
func seedWorld(world *simhost.World, s settings, signer vdisk.Signer) (*seeder, error) {
	result := &seeder{world: world, planner: diskplan.New(world.Random, signer), diskBytes: s.diskMebibytes << 20}
	for index := range s.getStoreCount() {
		store := world.AddStore(formatStoreName(index), diskplan.FormatRack(index, s.getStoreCount()))
		store.Health.CapacityBytes = diskplan.StoreCapacityBytes
		result.stores = append(result.stores, store)
		result.addRecord(result.planner.AddStore(store.Name, store.Address, store.FailureDomain, store.GetIncarnation()))
	}
	deviation := 0
	for index := range s.hostCount {
		// Each pair of hosts has twice vmsPerHost.
		if deviation = -deviation; index%2 == 0 {
			deviation = world.Random.IntN(11)
		}
		if err := result.addHost(index, vmsPerHost+deviation, fmt.Sprintf("group-%d", index%max(s.hostCount/groupSize, 1))); err != nil {
			return nil, err
		}
		world.RunUntil(time.Now())
	}
	return result, result.foundSegments()
}

func (s *seeder) addRecord(value record.Record) { s.records = append(s.records, record.Encode(value)) }

func (s *seeder) addHost(index, vmCount int, group string) error {
	h := s.world.AddHost(formatHostName(index), hostMemoryBytes, hostCPUCount)
	h.FailureDomain, h.Labels = fmt.Sprintf("rack-%d", index/hostsPerDomain), map[string]string{"pool": simulatedPool}
	s.addRecord(&record.Host{
		Name: h.Name, BootId: h.GetBootID(), HandoffAddress: h.Name + ":1", MemoryBytes: h.MemoryBytes, CpuCount: h.CPUCount, FailureDomain: h.FailureDomain, Labels: h.Labels,
	})
	for range vmCount {
		if err := s.addVM(h, group); err != nil {
			return err
		}
		group = ""
	}
	return nil
}

func (s *seeder) addVM(h *simhost.Host, group string) error {
	random := s.world.Random
	name, gibibytes := formatVMName(s.vmCount), vmGibibytes[random.IntN(len(vmGibibytes))]
	s.vmCount++
	spec := &apiv1.VmSpec{Id: random.Uint64(), Name: name, MemoryBytes: gibibytes << 30, VcpuCount: uint32(gibibytes / 2), Group: group, Pool: simulatedPool}
	owner := &record.Holder{Host: h.Name, BootId: h.GetBootID(), GrantNumber: 1, AttemptId: random.Uint64()}
	assignment := &nodepb.Assignment{Spec: spec, AttemptId: owner.AttemptId, GrantNumber: 1, BootId: owner.BootId}
	for index, sizeBytes := range s.drawDiskSizes() {
		disk, err := s.addDisk(fmt.Sprint(name, "-", index), sizeBytes)
		if err != nil {
			return err
		}
		grant := vdisk.Grant{Disk: vdisk.ID(disk.Id), Number: 1, Host: h.Name, BootID: owner.BootId, Attempt: owner.AttemptId}
		spec.Disks = append(spec.Disks, &apiv1.DiskSpec{Id: disk.Id, Name: disk.Name, SizeBytes: sizeBytes, QueueCount: 8, QueueDepth: 128})
		assignment.Disks = append(assignment.Disks, &nodepb.DiskAssignment{Grant: vdisk.SignToken(signInsecurely, grant)})
	}
	s.addRecord(&record.Vm{Spec: spec, CreateUnixNs: s.world.Now().UnixNano(), LastGrantNumber: 1, IsActive: true, Owner: owner})
	// A host that has never connected has the nil link.
	h.HandleCommand(nil, &nodepb.HostCommand{Body: &nodepb.HostCommand_Start{Start: &nodepb.StartCopy{Assignment: assignment}}})
	return nil
}

func (s *seeder) drawDiskSizes() (sizes []uint64) {
	if s.diskBytes != 0 {
		return []uint64{s.diskBytes}
	}
	for range diskplan.DisksPerVM {
		sizes = append(sizes, diskplan.DrawDiskBytes(s.world.Random))
	}
	return sizes
}

func (s *seeder) addDisk(name string, sizeBytes uint64) (*record.Disk, error) {
	disk, err := s.planner.AddDisk(name, sizeBytes)
	if err != nil {
		return nil, fmt.Errorf("place disk %s: %w", name, err)
	}
	s.disks = append(s.disks, disk)
	s.segmentCount += len(disk.Segments)
	s.addRecord(disk.Disk)
	return disk.Disk, nil
}

// foundSegments signs the configurations in parallel, since that is most of the seeding.
func (s *seeder) foundSegments() error {
	var group errgroup.Group
	var worldMutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, disk := range s.disks {
		group.Go(func() error {
			for _, token := range s.planner.SignConfigurations(disk) {
				config, err := vdisk.VerifyToken[vdisk.SegmentConfig](verifyInsecurely, token)
				if err != nil {
					return err
				}
				worldMutex.Lock()
				s.world.FoundSegment(config, token)
				worldMutex.Unlock()
			}
			return nil
		})
	}
	s.disks = nil
	return group.Wait()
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
					DataDirectory: filepath.Join(b.directory, "data", node.Name), PeerListen: node.EtcdPeerAddress, Cluster: peers,
				})
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	election := etcd.NewElection(members[0].Client, "seed", controllers[0].Address, nil, logger)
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
