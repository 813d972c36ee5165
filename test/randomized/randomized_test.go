// Package randomized runs two operators' random commands against a cluster of real processes,
// with signals to those commands, hooks that reboot late, and node faults.
package randomized

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"drainless/internal/testing/cluster"
	"drainless/internal/testing/cluster/clustertest"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "the first seed")
	seedCount     = flag.Uint64("seeds", 2, "the number of seeds")
	keptDirectory = flag.String("log-directory", "", "keep each seed's node logs under this directory")
)

const (
	// actionDuration is how long the operators start commands and the faults occur.
	actionDuration = 15 * time.Second
	// endTimeout bounds each wait for something that must happen.
	endTimeout   = 2 * time.Minute
	pollInterval = 250 * time.Millisecond
	vmFlags      = "--vmm standin --memory 8MiB --disk-size 4MiB --iops 20"
)

var (
	// The operators leave one more host alone, so that every drain has a destination.
	operatedHosts = []string{"host-0", "host-1", "host-2"}
	// The operators stop and delete only the scratch VMs.
	productionVMs = []string{"db-0", "db-1", "db-2"}
	scratchVMs    = []string{"scratch-0", "scratch-1"}
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// run is one seed. The seed fixes what each actor draws, but not how the actors interleave.
type run struct {
	*cluster.Cluster
	t    *testing.T
	seed uint64
	// orderDirectory has the reboots that hooks have ordered.
	orderDirectory string
	// nodeLocks keep a reboot and a fault of one node apart.
	nodeLocks map[string]*sync.Mutex

	mutex sync.Mutex
	// killedGuests were on a host when it lost power.
	killedGuests []guest
	// openCommands has the lines of the commands that have not exited, by process id.
	openCommands map[int]string
	counts       map[string]int
}

func TestRandomOperatorsLoseNoVM(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runSeed(t, seed)
		})
	}
}

func runSeed(t *testing.T, seed uint64) {
	r := &run{t: t, seed: seed, orderDirectory: t.TempDir(), nodeLocks: map[string]*sync.Mutex{}, openCommands: map[int]string{}, counts: map[string]int{}}
	config := cluster.Config{
		Size:             cluster.Size{HostCount: len(operatedHosts) + 1, StoreCount: 3, ControllerCount: 1 + 2*int(seed%2)},
		HistoryDirectory: t.TempDir(),
	}
	if *keptDirectory != "" {
		config.LogDirectory = fmt.Sprintf("%s/%d", *keptDirectory, seed)
	}
	r.Cluster = clustertest.Start(t, config)
	for _, node := range r.Nodes {
		r.nodeLocks[node.Name] = &sync.Mutex{}
	}
	for _, name := range slices.Concat(productionVMs, scratchVMs) {
		output, err := clustertest.NewOperatorCommand(t.Context(), t, r.Cluster, strings.Fields("vm create "+name+" "+vmFlags)...).CombinedOutput()
		require.NoError(t, err, string(output))
	}

	r.runActors()
	r.checkFinalState()
	require.NoError(t, r.Stop())
	r.checkHistory(config.HistoryDirectory)
	t.Log("counts:", r.counts)
}

// runActors returns once every command has exited, every ordered reboot is over and every node is up.
func (r *run) runActors() {
	var actors, background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(r.t.Context())
	defer cancel()
	background.Go(func() { r.observeReports(ctx) })
	background.Go(func() { r.executeReboots(ctx, r.newRandom(0)) })

	actionCtx, cancelActions := context.WithTimeout(ctx, actionDuration)
	defer cancelActions()
	actors.Go(func() { r.injectFaults(actionCtx, r.newRandom(1)) })
	for index := range uint64(2) {
		o := &operator{run: r, name: fmt.Sprint("operator-", index), random: r.newRandom(2 + index), commandCtx: ctx, commands: &background}
		actors.Go(func() { o.issueCommands(actionCtx) })
	}
	actors.Wait()
	r.waitForCommands()
}

func (r *run) newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(r.seed, stream)) }

func drawItem[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit))).Round(time.Millisecond)
}

// recordEvent logs an event and counts it under kind.
func (r *run) recordEvent(kind, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[kind]++
	fmt.Fprintf(r.t.Output(), "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}
