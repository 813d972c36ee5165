package feature

import "drainless/internal/rpc/pki"

// JointConfigurations allows segment configurations with a learner or of a new
// generation, and the commands that choose and recover them.
var JointConfigurations = Define("joint-configurations", pki.RoleStore, pki.RoleHost)

// StripedDisks allows disks whose tokens have vdisk.SegmentConfig.StripeBytes.
var StripedDisks = Define("striped-disks", pki.RoleStore, pki.RoleHost)
