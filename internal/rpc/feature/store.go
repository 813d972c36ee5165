package feature

import "drainless/internal/rpc/pki"

// SnapshotManifests allows the manifests of snapshots on store nodes, and the records that wait for them.
var SnapshotManifests = Define("snapshot-manifests", pki.RoleStore)

// FenceTasks allows a store node's task that only fences a disk.
var FenceTasks = Define("fence-tasks", pki.RoleStore)
