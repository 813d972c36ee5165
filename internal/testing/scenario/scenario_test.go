package scenario

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "drainless/api/v1"
	"drainless/internal/platform/yamlfile"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

const completeText = `seed: 7
cluster: {hosts: 8, store_nodes: 5, controllers: 3, store_dead_after: 4s}
vms:
  - name: oltp
    count: 24
    hosts: &first [0, 1]
    memory: 64MiB
    dirty_rate: 8MiB
    disks: 2
    disk_size: 1GiB
    prefill: true
    queues: 4
    queue_depth: 100
    iops: 2000
    burst: {every: 5s, length: 300ms, factor: 10}
    flush_ratio: 0.01
    read_ratio: 0.6
    block_sizes: {4KiB: 0.7, 16KiB: 0.3}
    access: {pattern: zipf, skew: 1.1}
storage:
  latency: 1ms
  tail: {probability: 0.01, min: 200ms, max: 3s}
wave:
  warmup: 2s
  evacuate: *first
  rounds: 5
  concurrency: 16
  synchronized: true
  reboot: 1s
  deadline: 60s
faults:
  - {at: 2s, action: kill, target: store/1, duration: 3s}
  - {phase: commit, every: 10, action: kill, target: destination, duration: 1s}
  - {at: 1s, action: delay, target: host/0, peer: store/all, latency: 2s, duration: 5s}
`

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	scenario, err := Parse([]byte(text))
	require.NoError(t, err)
	return scenario
}

func TestParseReadsEveryKey(t *testing.T) {
	require.Equal(t, &Scenario{
		Seed:    7,
		Cluster: Cluster{HostCount: 8, StoreCount: 5, ControllerCount: 3, StoreDeadAfter: 4 * time.Second},
		Groups: []Group{{
			Name: "oltp", Count: 24, Hosts: []int{0, 1}, MemoryBytes: 64 << 20, DirtyBytesPerSecond: 8 << 20,
			DiskCount: 2, DiskBytes: 1 << 30, Prefill: true, QueueCount: 4, QueueDepth: 100, IOPS: 2000,
			Burst:      &Burst{Every: 5 * time.Second, Length: 300 * time.Millisecond, Factor: 10},
			FlushRatio: 0.01, ReadRatio: 0.6, BlockSizes: []BlockSize{{4096, 0.7}, {16384, 0.3}},
			AccessPattern: apiv1.AccessPattern_ACCESS_PATTERN_ZIPF, ZipfSkew: 1.1,
		}},
		Storage: fault.StorageLatency{Latency: time.Millisecond, TailProbability: 0.01, TailMin: 200 * time.Millisecond, TailMax: 3 * time.Second},
		Wave: Wave{
			Warmup: 2 * time.Second, Evacuate: []int{0, 1}, RoundCount: 5, Concurrency: 16, IsSynchronized: true,
			HasReboot: true, Reboot: time.Second, Deadline: time.Minute,
		},
		Faults: []Fault{
			{Line: 32, At: 2 * time.Second, Every: 1, Action: ActionKill, Target: Target{pki.RoleStore, SelectIndex, 1}, Duration: 3 * time.Second},
			{Line: 33, Phase: fault.PhaseCommit, Every: 10, Action: ActionKill, Target: Target{pki.RoleHost, SelectDestination, 0}, Duration: time.Second},
			{
				Line: 34, At: time.Second, Every: 1, Action: ActionDelay, Target: Target{pki.RoleHost, SelectIndex, 0},
				Peer: Target{pki.RoleStore, SelectAll, 0}, Latency: 2 * time.Second, Duration: 5 * time.Second,
			},
		},
	}, parseText(t, completeText))
}

func TestParseFillsDefaults(t *testing.T) {
	require.Equal(t, &Scenario{
		Seed:    1,
		Cluster: Cluster{HostCount: 2, StoreCount: 3, ControllerCount: 1},
		Groups: []Group{{
			Name: "group-0", Count: 1, Hosts: []int{0, 1}, MemoryBytes: 64 << 20, DiskCount: 1, DiskBytes: 64 << 20,
			QueueCount: 8, QueueDepth: 128, ReadRatio: 0.5, BlockSizes: []BlockSize{{4096, 1}},
			AccessPattern: apiv1.AccessPattern_ACCESS_PATTERN_UNIFORM,
		}},
		Wave: Wave{Warmup: 3 * time.Second, Evacuate: []int{0}, RoundCount: 1, Concurrency: 4},
	}, parseText(t, "cluster: {hosts: 2}\nvms: [{}]\nfaults:\n"))
}

func TestParseAppliesMergeKeys(t *testing.T) {
	groups := parseText(t, "cluster: {hosts: 2}\nvms:\n- &base {name: a, count: 3, iops: 7}\n- {name: b, <<: *base, count: 4}\n").Groups
	require.Equal(t, "b", groups[1].Name)
	require.Equal(t, 4, groups[1].Count)
	require.Equal(t, 7.0, groups[1].IOPS)
}

func TestParseAcceptsEquivalentSpellings(t *testing.T) {
	for name, text := range map[string]string{
		"CRLF":            strings.ReplaceAll(completeText, "\n", "\r\n"),
		"BOM":             "\uFEFF" + completeText,
		"blank lines":     completeText + "\n  \n\n",
		"empty document":  completeText + "---\n",
		"value case":      strings.NewReplacer("MiB", "mib", "zipf", "Zipf", "kill", "KILL", "store/", "Store/", "true", "True", "0ms", "0MS").Replace(completeText),
		"quoted number":   strings.Replace(completeText, "count: 24", `count: "24"`, 1),
		"leading zero":    strings.Replace(completeText, "count: 24", "count: 024", 1),
		"size with space": strings.Replace(completeText, "1GiB", "1024 MiB", 1),
	} {
		require.Equal(t, parseText(t, completeText), parseText(t, text), name)
	}
}

func TestParseNamesKeyAndLine(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"seed: 7", "sede: 7", `line 1: sede: unknown key "sede"`},
		{"seed: 7", "Seed: 7", `line 1: Seed: unknown key; keys are lower case, so write "seed"`},
		{"seed: 7", "seed: -7", "line 1: seed: expected a non-negative"},
		{"seed: 7", "seed: 7\nseed: 8", "line 2: seed: this key was already set on line 1"},
		{"hosts: 8,", "", "line 2: cluster.hosts: this key is required"},
		{"hosts: 8,", "hosts: 2,", "line 25: wave.evacuate: all 2 hosts are listed"},
		{"synchronized: true", "synchronized: true\n  max_hosts: 2", "wave.max_hosts: an unattended wave needs wave.reboot, and cannot be synchronized"},
		{"store_nodes: 5", "store_nodes: 2", `line 2: cluster.store_nodes: expected an integer from 3 to 256, found "2"`},
		{"count: 24", "count: 2.5", "line 5: vms[0].count: expected an integer"},
		{"count: 24", "count:", "line 5: vms[0].count: expected an integer from 1 to 100000, found no value"},
		{"[0, 1]", "[0, 8]", "line 6: vms[0].hosts[1]: expected an integer from 0 to 7"},
		{"[0, 1]", "[1, 1]", "line 25: wave.evacuate: host 1 is listed twice"},
		{"[0, 1]", "[]", "line 6: vms[0].hosts: expected at least one"},
		{"[0, 1]", "0", "line 6: vms[0].hosts: expected a list"},
		{"64MiB", "64MB", "line 7: vms[0].memory: expected a multiple of 4KiB"},
		{"64MiB", "1,5GiB", "line 7: vms[0].memory: expected a multiple of 4KiB"},
		{"64MiB", "4KiB", "line 7: vms[0].memory: "},
		{"1GiB", "8KiB", "line 18: vms[0].block_sizes.16KiB: 16384 bytes exceed disk_size"},
		{"prefill: true", "prefill: maybe", "line 11: vms[0].prefill: expected one of true, false"},
		{"iops: 2000", "iops: NaN", "line 14: vms[0].iops: expected a number"},
		{"length: 300ms", "length: 6s", "line 15: vms[0].burst.length: 6s exceeds every"},
		{"read_ratio: 0.6", "read_ratio: 60", "line 17: vms[0].read_ratio: expected a number from 0 to 1"},
		{"16KiB", "6KiB", "line 18: vms[0].block_sizes.6KiB: expected a multiple of 4KiB"},
		{"16KiB", "2MiB", "line 18: vms[0].block_sizes.2MiB: expected a multiple of 4KiB"},
		{"16KiB", "4096", "line 18: vms[0].block_sizes.4096: the size of 4096 bytes is listed twice"},
		{"skew: 1.1", "skew: 0", "line 19: vms[0].access.skew: expected a finite number above 0"},
		{"storage:", "  - {name: oltp}\nstorage:", `line 20: vms[1].name: "oltp" is also the name of the group on line 4`},
		{"latency: 1ms", "latency: 1", "line 21: storage.latency: expected a duration with a unit"},
		{"max: 3s", "max: 3ms", "line 22: storage.tail.max: 3ms is below min"},
		{"deadline: 60s", "deadline: 0s", "line 30: wave.deadline: expected a duration above 0"},
		{"store/1", "store/5", "line 32: faults[0].target: expected one of"},
		{"store/1", "source", "line 32: faults[0].target: source refers to an attempt"},
		{"at: 2s,", "", "line 32: faults[0]: a fault needs either at or phase"},
		{"at: 2s,", "at: 2s, phase: paused,", "line 32: faults[0].at: a fault has either"},
		{"at: 2s,", "at: 2s, every: 2,", "line 32: faults[0].every: this key needs phase"},
		{"at: 2s,", "at: 2s, peer: host/0,", "line 32: faults[0].peer: this key does not apply to action kill"},
		{"kill, target: destination", "wipe, target: destination", "line 33: faults[1].target: action wipe needs a node with a disk"},
		{"peer: store/all", "peer: host/0", "line 34: faults[2].peer: host/0 is also the target"},
		{"latency: 2s,", "", "line 34: faults[2].latency: action delay requires this key"},
		{"seed: 7", "```yaml", "line 1 is a Markdown code fence"},
		{"seed: 7", "seed:\u00a07", "line 1 has a no-break space"},
		{"    count", "\tcount", "line 5 is indented with a tab"},
		{"faults:", "---\nfaults:", "line 31: a second YAML document"},
	} {
		_, err := Parse([]byte(strings.Replace(completeText, test.old, test.new, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestParseEnforcesLimits(t *testing.T) {
	aliasBomb := "a0: &a0 [x, x, x, x, x, x, x, x, x, x]\n"
	for level := 1; level < 12; level++ {
		aliasBomb += fmt.Sprintf("a%d: &a%d [%s]\n", level, level, strings.Repeat(fmt.Sprintf("*a%d, ", level-1), 10))
	}
	for text, expected := range map[string]string{
		"# only a comment\n":                                "the file is empty",
		strings.Repeat("#", yamlfile.MaxFileBytes+1):        "exceeds the limit of 1048576 bytes",
		strings.Repeat("[", 100) + strings.Repeat("]", 100): "nesting depth",
		strings.Repeat("[", 500_000):                        "depth",
		"vms: &cycle [*cycle]":                              "nesting depth",
		"vms: [&cycle {<<: *cycle}]":                        "nesting depth",
		aliasBomb:                                           "number of values",
	} {
		_, err := Parse([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestAcceptanceScenariosLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestBuildVMsBalancesGroupsWithTheSameHosts(t *testing.T) {
	scenario := parseText(t, "cluster: {hosts: 3}\nvms: [{count: 2}, {count: 2, hosts: [2, 1]}, {count: 2}]")
	var hostIndexes []int
	seeds := map[uint64]bool{}
	for _, vm := range scenario.BuildVMs() {
		hostIndexes = append(hostIndexes, vm.HostIndex)
		seeds[vm.Spec.GetStandin().GetSeed()] = true
	}
	require.Equal(t, []int{0, 1, 2, 1, 2, 0}, hostIndexes)
	require.Len(t, seeds, 6)
	require.True(t, seeds[scenario.BuildVMs()[0].Spec.GetStandin().GetSeed()])
	scenario.Seed++
	require.False(t, seeds[scenario.BuildVMs()[0].Spec.GetStandin().GetSeed()])
}

func TestGetRoundHostsWrapsAround(t *testing.T) {
	scenario := parseText(t, "cluster: {hosts: 5}\nvms: [{}]\nwave: {evacuate: [0, 1]}")
	require.Equal(t, []int{2, 3}, scenario.GetRoundHosts(1))
	require.Equal(t, []int{4, 0}, scenario.GetRoundHosts(2))
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(completeText))
	stormText, err := os.ReadFile("../../../scenarios/storm-mixed.yaml")
	require.NoError(f, err)
	f.Add(stormText)
	f.Fuzz(func(t *testing.T, data []byte) {
		scenario, err := Parse(data)
		if err != nil {
			return
		}
		for _, vm := range scenario.BuildVMs() {
			require.Less(t, vm.HostIndex, scenario.Cluster.HostCount)
		}
	})
}
