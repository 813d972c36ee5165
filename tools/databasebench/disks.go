package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"time"

	apiv1 "drainless/api/v1"
	"drainless/internal/testing/fault"
	"drainless/internal/testing/scenario"
)

// plainDisks has QEMU's arguments for the same disk files, without and with the scenario's storage latency.
type plainDisks struct{ fastArguments, slowArguments []string }

// createDisks creates the files in directory, in which QEMU must run. A named disk is rootImagePath.
func createDisks(ctx context.Context, directory, rootImagePath string, specs []*apiv1.DiskSpec, planned *scenario.Scenario) (disks plainDisks, err error) {
	for index, spec := range specs {
		name := fmt.Sprint("disk", index)
		fast := object{"driver": "file", "filename": rootImagePath, "read-only": true}
		slow := fast
		if spec.Name == "" {
			fast = object{"driver": "file", "filename": name}
			if slow, err = createSlowDisk(ctx, filepath.Join(directory, name), spec.SizeBytes, planned); err != nil {
				return disks, err
			}
		}
		buildArguments := func(node object) []string {
			node["node-name"] = name
			encoded, _ := json.Marshal(node) // It has only strings, numbers and booleans.
			return []string{"-blockdev", string(encoded), "-device",
				fmt.Sprintf("virtio-blk-pci,drive=%s,num-queues=%d,queue-size=%d", name, spec.QueueCount, 1<<bits.Len32(spec.QueueDepth-1))}
		}
		disks.fastArguments, disks.slowArguments = append(disks.fastArguments, buildArguments(fast)...), append(disks.slowArguments, buildArguments(slow)...)
	}
	return disks, nil
}

// createSlowDisk creates the file at path, and returns the options of its block node with latency.
func createSlowDisk(ctx context.Context, path string, sizeBytes uint64, planned *scenario.Scenario) (object, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { file.Close() })
	if err := file.Truncate(int64(sizeBytes)); err != nil {
		return nil, err
	}
	// Below a quorum node, the source keeps its lock after a migration.
	node := object{"driver": "file", "filename": filepath.Base(path), "locking": "off"}
	switch storage := planned.Storage; {
	case storage.TailProbability > 0:
		// No block driver has a random latency. NBD is not used otherwise, since QEMU keeps only 16 of its requests pending.
		injector := fault.NewInjector(filepath.Base(path))
		err := errors.Join(injector.Apply(fault.Settings{Seed: planned.Seed, Storage: storage}),
			startNBDServer(ctx, path+".sock", nbdExport{file, sizeBytes, func() time.Duration {
				// The store answers with the second fastest of three replicas.
				return slices.Sorted(slices.Values([]time.Duration{injector.DrawStorageDelay(), injector.DrawStorageDelay(), injector.DrawStorageDelay()}))[1]
			}}))
		return object{"driver": "nbd", "server": object{"type": "unix", "path": filepath.Base(path) + ".sock"}}, err
	case storage.Latency > 0:
		// A write waits for both children. Reads and flushes have no latency, which favors plain QEMU.
		delay := object{"driver": "null-co", "size": sizeBytes, "latency-ns": storage.Latency, "cache": object{"no-flush": true}}
		return object{"driver": "quorum", "vote-threshold": 1, "read-pattern": "fifo", "children": []object{node, delay}}, nil
	default:
		return node, nil
	}
}
