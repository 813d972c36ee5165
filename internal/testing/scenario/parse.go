package scenario

import (
	"fmt"
	"slices"
	"time"

	"drainless/internal/platform/yamlfile"
	"drainless/internal/rpc/pki"
	"drainless/internal/testing/fault"
)

// Limits on the size of a scenario.
const (
	maxHostCount       = 2000
	minStoreCount      = 3
	maxStoreCount      = 256
	maxControllerCount = 7
	maxVMCount         = 100_000
	maxRoundCount      = 1_000_000
)

// Load reads and validates a scenario file.
func Load(path string) (*Scenario, error) {
	data, err := yamlfile.Read(path)
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return scenario, nil
}

// Parse validates the text of a scenario file. A defect at a known key is a *yamlfile.Error.
func Parse(data []byte) (*Scenario, error) {
	root, err := yamlfile.Parse(data)
	if err != nil {
		return nil, err
	}
	fields := field{node: root, line: root.Line, firstError: &err}.getMapping("seed", "cluster", "vms", "storage", "wave", "faults")
	scenario := &Scenario{Seed: fields["seed"].readSeed(1), Cluster: readCluster(fields["cluster"].require())}
	scenario.Groups = readGroups(fields["vms"].require(), scenario.Cluster)
	scenario.Storage = readStorage(fields["storage"])
	scenario.Wave = readWave(fields["wave"], scenario.Cluster)
	for _, item := range fields["faults"].getItems() {
		planned := readFault(item, scenario.Cluster)
		if planned.Action == ActionPowerOff && planned.Target.Role == pki.RoleHost && scenario.HasRealGuests() {
			item.recordError("power_off of a host cannot be combined with `vmm: qemu`, whose record of its writes is in its memory")
		}
		scenario.Faults = append(scenario.Faults, planned)
	}
	if err != nil {
		return nil, err
	}
	return scenario, nil
}

func readCluster(value field) Cluster {
	fields := value.getMapping("hosts", "store_nodes", "controllers", "store_dead_after")
	return Cluster{
		HostCount:       fields["hosts"].require().readInteger(2, 2, maxHostCount),
		StoreCount:      fields["store_nodes"].readInteger(minStoreCount, minStoreCount, maxStoreCount),
		ControllerCount: fields["controllers"].readInteger(1, 1, maxControllerCount),
		StoreDeadAfter:  fields["store_dead_after"].readDuration(0),
	}
}

// readHostIndexes returns nil for an absent field.
func readHostIndexes(value field, cluster Cluster) []int {
	var indexes []int
	for _, item := range value.getItems() {
		indexes = append(indexes, item.readInteger(0, 0, cluster.HostCount-1))
	}
	if value.isPresent() && len(indexes) == 0 {
		value.recordError("expected at least one host index")
	}
	return indexes
}

func readStorage(value field) fault.StorageLatency {
	fields := value.getMapping("latency", "tail")
	storage := fault.StorageLatency{Latency: fields["latency"].readDuration(0)}
	if !fields["tail"].isPresent() {
		return storage
	}
	tail := fields["tail"].getMapping("probability", "min", "max")
	storage.TailProbability = tail["probability"].require().readNumber(0, 1)
	storage.TailMin = tail["min"].readDuration(0)
	storage.TailMax = tail["max"].require().readDuration(0)
	if storage.TailMax < storage.TailMin {
		tail["max"].recordError("%s is below min, which is %s", storage.TailMax, storage.TailMin)
	}
	return storage
}

func readWave(value field, cluster Cluster) Wave {
	fields := value.getMapping("warmup", "evacuate", "rounds", "concurrency", "synchronized", "reboot", "deadline", "max_hosts", "interval", "max_pause")
	wave := Wave{
		Warmup:         fields["warmup"].readDuration(3 * time.Second),
		Evacuate:       readHostIndexes(fields["evacuate"], cluster),
		RoundCount:     fields["rounds"].readInteger(1, 1, maxRoundCount),
		Concurrency:    fields["concurrency"].readInteger(4, 1, maxVMCount),
		IsSynchronized: fields["synchronized"].readBoolean(),
		HasReboot:      fields["reboot"].isPresent(),
		Reboot:         fields["reboot"].readDuration(0),
		Interval:       fields["interval"].readDuration(0),
		MaxPause:       fields["max_pause"].readPositiveDuration(),
		Deadline:       fields["deadline"].readPositiveDuration(),
		MaxHostCount:   fields["max_hosts"].readInteger(0, 1, cluster.HostCount-1),
	}
	if wave.MaxHostCount > 0 && (!wave.HasReboot || wave.IsSynchronized) {
		fields["max_hosts"].recordError("an unattended wave needs wave.reboot, and cannot be synchronized")
	}
	if wave.Evacuate == nil {
		wave.Evacuate = []int{0}
	}
	for position, index := range wave.Evacuate {
		if slices.Contains(wave.Evacuate[:position], index) {
			fields["evacuate"].recordError("host %d is listed twice", index)
			break
		}
	}
	if len(wave.Evacuate) == cluster.HostCount && wave.MaxHostCount == 0 {
		fields["evacuate"].recordError("all %d hosts are listed, so the VMs have no destination", cluster.HostCount)
	}
	return wave
}
