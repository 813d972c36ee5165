// Package simulation runs the production state machines together, on one thread
// and under seeded faults: the controller's core, the handoff, the block device
// with its in-flight log, the store client, the replicas and the engine. It
// simulates only what surrounds them: clocks, networks, disks, etcd, processes
// and the guest. An oracle that sees what the guest sees checks the promises.
//
// The package needs the build tag "testhooks". Crash points and mutations are
// global, so a process runs one simulation at a time.
package simulation
