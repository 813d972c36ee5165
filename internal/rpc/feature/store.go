package feature

import "drainless/internal/rpc/pki"

// JointConfigurations allows segment configurations with a learner or of a new
// generation, and the commands that choose and recover them.
var JointConfigurations = Define("joint-configurations", pki.RoleStore, pki.RoleHost)

// StripedDisks allows disks whose tokens have vdisk.SegmentConfig.StripeBytes.
var StripedDisks = Define("striped-disks", pki.RoleStore, pki.RoleHost)

// Snapshots allows cuts, the layers that they add to a store node's log, the tasks of store nodes, and their records.
var Snapshots = Define("snapshots", pki.RoleStore, pki.RoleHost)

// SnapshotManifests allows the manifests of snapshots on store nodes, and the records that wait for them.
var SnapshotManifests = Define("snapshot-manifests", pki.RoleStore)

// FenceTasks allows a store node's task that only fences a disk.
var FenceTasks = Define("fence-tasks", pki.RoleStore)
