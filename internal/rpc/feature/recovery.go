package feature

import "drainless/internal/rpc/pki"

// RecoveryTimes allows tokens with vdisk.SegmentConfig.RecoveryUnixMs, which a node of release 0.4.0 would refuse.
var RecoveryTimes = Define("recovery-times", pki.RoleStore, pki.RoleHost)

// RevivedReplicas allows a successor in which a voter that has deleted the disk rejoins in place.
var RevivedReplicas = Define("revived-replicas", pki.RoleStore)
