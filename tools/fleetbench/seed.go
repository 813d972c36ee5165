package main

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "drainless/api/v1"
	"drainless/internal/controller/etcd"
	"drainless/internal/controller/record"
	"drainless/internal/rpc/feature"
	"drainless/internal/rpc/nodepb"
	"drainless/internal/rpc/pki"
	"drainless/internal/rpc/transport"
	"drainless/internal/rpc/vdisk"
	"drainless/internal/testing/cluster"
	"drainless/internal/testing/simhost"
)

const (
	simulatedPool   = "simulated"
	vmsPerHost      = 15
	hostsPerDomain  = 40
	hostMemoryBytes = 768 << 30
	hostCPUCount    = 64
	maxVCPUCount    = 32
	disksPerVM      = 2
	hostsPerLargeVM = 4
	// The first VM of each host is in a group with those of groupSize-1 other hosts.
	groupSize = 3
	// seedBatchCount records fit one etcd transaction.
	seedBatchCount = 3000
)

var (
	vmGibibytes      = []uint64{2, 2, 2, 4, 4, 4, 4, 8, 8, 16, 32}
	largeVMGibibytes = []uint64{64, 64, 64, 64, 128, 128, 256}
)

func formatHostName(index int) string { return fmt.Sprintf("simulated-%05d", index) }
func formatVMName(index int) string   { return fmt.Sprintf("simulated-vm-%06d", index) }

// The simulated nodes check a token's fields and not its signature.
func signInsecurely([]byte) []byte      { return make([]byte, ed25519.SignatureSize) }
func verifyInsecurely(_, _ []byte) bool { return true }

// seeder gives the simulated nodes their VMs and replicas, and collects the matching records.
type seeder struct {
	world   *simhost.World
	storage *storageSeeder
	records []record.Change
	vmCount int
}

func seedWorld(world *simhost.World, s settings) (*seeder, error) {
	result := &seeder{world: world, storage: newStorageSeeder(world, s)}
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
	world.IndexSegments()
	for value := range result.storage.saved {
		result.addRecord(value)
	}
	return result, nil
}

func (s *seeder) addRecord(value record.Record) { s.records = append(s.records, record.Encode(value)) }

func (s *seeder) addHost(index, vmCount int, group string) error {
	h := s.world.AddHost(formatHostName(index), hostMemoryBytes, hostCPUCount)
	h.FailureDomain, h.Labels = fmt.Sprintf("rack-%d", index/hostsPerDomain), map[string]string{"pool": simulatedPool}
	s.addRecord(&record.Host{
		Name: h.Name, BootId: h.GetBootID(), HandoffAddress: h.Name + ":1", MemoryBytes: h.MemoryBytes, CpuCount: h.CPUCount, FailureDomain: h.FailureDomain, Labels: h.Labels,
		Features: feature.ListNames(),
	})
	for vmIndex := range vmCount {
		sizes := vmGibibytes
		if vmIndex == 1 && s.world.Random.IntN(hostsPerLargeVM) == 0 {
			sizes = largeVMGibibytes
		}
		if err := s.addVM(h, group, sizes[s.world.Random.IntN(len(sizes))]); err != nil {
			return err
		}
		group = ""
	}
	return nil
}

func (s *seeder) addVM(h *simhost.Host, group string, gibibytes uint64) error {
	random := s.world.Random
	spec := &apiv1.VmSpec{
		Id: random.Uint64(), Name: formatVMName(s.vmCount), MemoryBytes: gibibytes << 30, VcpuCount: uint32(min(gibibytes/2, maxVCPUCount)), Group: group, Pool: simulatedPool,
	}
	s.vmCount++
	owner := &record.Holder{Host: h.Name, BootId: h.GetBootID(), GrantNumber: 1, AttemptId: random.Uint64()}
	assignment := &nodepb.Assignment{Spec: spec, AttemptId: owner.AttemptId, GrantNumber: 1, BootId: owner.BootId}
	for index := range disksPerVM {
		disk, err := s.storage.addDisk(fmt.Sprint(spec.Name, "-", index), h.Name)
		if err != nil {
			return err
		}
		s.addRecord(disk)
		spec.Disks = append(spec.Disks, &apiv1.DiskSpec{Id: disk.Id, Name: disk.Name, SizeBytes: disk.SizeBytes, QueueCount: 8, QueueDepth: 128})
		grant := vdisk.Grant{Disk: vdisk.ID(disk.Id), Number: 1, Host: h.Name, BootID: owner.BootId, Attempt: owner.AttemptId}
		assignment.Disks = append(assignment.Disks, &nodepb.DiskAssignment{Grant: vdisk.SignToken(signInsecurely, grant)})
	}
	s.addRecord(&record.Vm{Spec: spec, CreateUnixNs: s.world.Now().UnixNano(), LastGrantNumber: 1, IsActive: true, Owner: owner})
	// A host that has never connected has the nil link.
	h.HandleCommand(nil, &nodepb.HostCommand{Body: &nodepb.HostCommand_Start{Start: &nodepb.StartCopy{Assignment: assignment}}})
	return nil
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
	term, _, err := etcd.NewElection(members[0].Client, "seed", controllers[0].Address, nil, logger).WaitForTerm(ctx)
	if err != nil {
		return err
	}
	defer term.End(true)
	for batch := range slices.Chunk(records, seedBatchCount) {
		if err := term.Commit(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func issueCredentials(authorityDirectory, parentDirectory string, role pki.Role, name string) (*pki.Credentials, error) {
	directory := filepath.Join(parentDirectory, name)
	if err := pki.Issue(authorityDirectory, directory, role, name); err != nil {
		return nil, err
	}
	return pki.Load(directory)
}
