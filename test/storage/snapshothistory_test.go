package storage

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/clock"
	"drainless/internal/platform/testhook"
	"drainless/internal/rpc/apiclient"
	"drainless/internal/store/image"
	"drainless/internal/store/pool"
	"drainless/internal/testing/bench"
	"drainless/internal/testing/bench/benchtest"
	"drainless/internal/testing/bench/machine"
	"drainless/internal/testing/cluster/clustertest"
	"drainless/internal/testing/history"
	"drainless/internal/testing/history/check"
	"drainless/internal/testing/scenario"
)

var snapshotScenarioPath = flag.String("snapshot-scenario", "", "take snapshots during this scenario, such as ../../scenarios/crashes.yaml, instead of a short one")

// evidenceTimeout bounds the snapshots that follow the wave.
const evidenceTimeout = 2 * time.Minute

const snapshotLoad = `
cluster: {hosts: 3, store_nodes: 4, controllers: 1}
vms: [{name: database, count: 3, memory: 8MiB, disks: 2, disk_size: 1MiB, queues: 2, queue_depth: 16, iops: 300, read_ratio: 0.2}]
storage: {latency: 5ms, tail: {probability: 0.03, min: 20ms, max: 200ms}}
`

const snapshotFaults = `
wave: {max_pause: 1m, warmup: 1s, evacuate: [0], rounds: 12, concurrency: 2, interval: 500ms}
faults:
  - {phase: paused, every: 5, action: kill, target: source, duration: 200ms}
  - {phase: replay, every: 7, action: kill, target: destination, duration: 200ms}
  - {at: 1s, action: wipe, target: store/1, duration: 500ms}
  - {at: 4s, action: kill, target: controller/all, duration: 500ms}
`

// snapshotTaker takes snapshots of random VMs, and reads each one twice.
type snapshotTaker struct {
	t      *testing.T
	client *apiclient.Client

	mutex         sync.Mutex
	snapshots     []check.Snapshot
	failureCauses []string
}

// takeSnapshots keeps three snapshots until ctx ends, so that each one outlasts some faults and deletions.
func (s *snapshotTaker) takeSnapshots(ctx context.Context, prefix string, vms []scenario.VM) {
	var rereads []func()
	for index := 0; clock.Sleep(ctx, 50*time.Millisecond) == nil; index++ {
		snapshot := check.Snapshot{Name: fmt.Sprint(prefix, index), Start: clock.Now()}
		view, err := s.client.CreateSnapshot(s.t.Context(), &apiv1.CreateSnapshotRequest{Name: snapshot.Name, VmName: vms[rand.IntN(len(vms))].Spec.Name})
		if snapshot.End = clock.Now(); err == nil {
			snapshot.Blocks = s.readSnapshot(view)
			rereads = append(rereads, func() {
				for diskID, stamps := range s.readSnapshot(view) {
					if !slices.Equal(stamps, snapshot.Blocks[diskID]) {
						s.addSnapshot(check.Snapshot{Name: view.Name + ", read again,", Blocks: map[uint64][]history.Stamp{diskID: {{Kind: history.StampCorrupt}}}}, nil)
					}
				}
				_, err := s.client.DeleteSnapshot(s.t.Context(), &apiv1.DeleteSnapshotRequest{Name: view.Name})
				assert.NoError(s.t, err)
			})
		}
		if s.addSnapshot(snapshot, err); len(rereads) > 3 {
			oldIndex := rand.IntN(len(rereads))
			rereads[oldIndex]()
			rereads = slices.Delete(rereads, oldIndex, oldIndex+1)
		}
	}
	for _, reread := range rereads {
		reread()
	}
}

func (s *snapshotTaker) addSnapshot(snapshot check.Snapshot, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.failureCauses = append(s.failureCauses, err.Error())
	} else {
		s.snapshots = append(s.snapshots, snapshot)
	}
}

func (s *snapshotTaker) readSnapshot(view *apiv1.Snapshot) map[uint64][]history.Stamp {
	blocks := map[uint64][]history.Stamp{}
	for _, diskName := range view.DiskNames {
		diskID, contents, err := s.readDisk(view.Name, diskName)
		assert.NoError(s.t, err, "%s of %s", view.Name, diskName)
		for offset := 0; offset < len(contents); offset += history.BlockBytes {
			blocks[diskID] = append(blocks[diskID], history.ParseBlock(contents[offset:], diskID, uint64(offset)))
		}
	}
	return blocks
}

func (s *snapshotTaker) readDisk(snapshotName, diskName string) (diskID uint64, contents []byte, err error) {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	grant, err := s.client.GrantSnapshot(ctx, &apiv1.GrantSnapshotRequest{Name: snapshotName, DiskName: diskName})
	if err != nil {
		return 0, nil, err
	}
	storePool := pool.New(pool.Config{Transport: s.client.GetTransport(), Verifier: s.client.GetTransport().GrantVerifier(), Logger: slog.New(slog.DiscardHandler)})
	defer storePool.Close()
	source, err := image.OpenSnapshot(ctx, storePool, grant.Grant, grant.Segments, grant.SizeBytes)
	if err != nil {
		return 0, nil, err
	}
	file, err := os.CreateTemp("", "snapshot")
	if err != nil {
		return 0, nil, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if _, err = (&image.Backup{Manifest: image.Manifest{SizeBytes: int64(grant.SizeBytes)}}).Export(source, file, &image.Progress{}); err == nil {
		contents, err = os.ReadFile(file.Name())
	}
	return grant.DiskId, contents, err
}

// hasEvidence reports whether expectedViolation is empty, or the history so far has a violation
// that contains it. Later records cannot remove a violation.
func (s *snapshotTaker) hasEvidence(historyDirectory, expectedViolation string) bool {
	if expectedViolation == "" {
		return true
	}
	s.mutex.Lock()
	snapshots := s.snapshots
	s.mutex.Unlock()
	violations, err := check.FindSnapshotViolations(historyDirectory, snapshots) // A guest may be amid a record.
	return err == nil && strings.Contains(fmt.Sprint(violations), expectedViolation)
}

// checkSnapshotsInScenario returns the violations of the snapshots. It takes them throughout the wave, and then
// until hasEvidence, so that the speed of the machine does not decide whether a mutation has an effect.
func checkSnapshotsInScenario(t *testing.T, binary string, planned *scenario.Scenario, expectedViolation string) (*bench.Report, []string) {
	taker, historyDirectory := &snapshotTaker{t: t}, t.TempDir()
	options := bench.Options{
		Config: machine.Config{Scenario: planned, Binary: binary, HistoryDirectory: historyDirectory}, Progress: t.Output(),
		RunBesideWave: func(waveCtx context.Context, client *apiclient.Client) {
			taker.client = client
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			for index := range 3 {
				group.Go(func() { taker.takeSnapshots(ctx, fmt.Sprintf("s%d-", index), planned.BuildVMs()) })
			}
			<-waveCtx.Done()
			for deadline := time.Now().Add(evidenceTimeout); !taker.hasEvidence(historyDirectory, expectedViolation) && time.Now().Before(deadline); {
				time.Sleep(500 * time.Millisecond)
			}
			cancel()
			group.Wait()
		},
	}
	require.NoError(t, options.Validate())
	report, err := bench.Run(t.Context(), options)
	require.NoError(t, err)
	t.Logf("%d snapshots were created; failures: %q", len(taker.snapshots), taker.failureCauses)
	require.NotEmpty(t, taker.snapshots)
	violations, err := check.FindSnapshotViolations(options.HistoryDirectory, taker.snapshots)
	require.NoError(t, err)
	return report, violations
}

func TestSnapshotsAreConsistentUnderFaults(t *testing.T) {
	t.Parallel()
	planned, err := scenario.Parse([]byte(snapshotLoad + snapshotFaults))
	if *snapshotScenarioPath != "" {
		planned, err = scenario.Load(*snapshotScenarioPath)
	}
	require.NoError(t, err)
	report, violations := checkSnapshotsInScenario(t, clustertest.Build(t), planned, "")
	require.Empty(t, violations)
	benchtest.RequirePromisesKept(t, report)
}

func TestHistoryCheckDetectsSnapshotMutations(t *testing.T) {
	for mutation, expected := range map[testhook.Mutation]string{
		testhook.CutDisksSeparately:   "which it lacks",
		testhook.DropRetainedVersions: "the end of its command, precedes the submission",
		testhook.DiscardDeletedLayer:  "precedes the start of its command",
	} {
		t.Run(string(mutation), func(t *testing.T) {
			t.Setenv(testhook.MutationVariable, string(mutation))
			planned, err := scenario.Parse([]byte(snapshotLoad + "wave: {max_pause: 1m, warmup: 1s, rounds: 6, interval: 500ms}"))
			require.NoError(t, err)
			_, violations := checkSnapshotsInScenario(t, clustertest.Build(t, "testhooks"), planned, expected)
			t.Logf("%d violations", len(violations))
			require.Contains(t, fmt.Sprint(violations), expected)
		})
	}
}
