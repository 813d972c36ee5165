package feature

import "drainless/internal/rpc/pki"

// DiskSettings allows tokens with vdisk.SegmentConfig.GrownBytes, the limits of a disk, and nodepb.ConfigureDisks.
var DiskSettings = Define("disk-settings", pki.RoleStore, pki.RoleHost)
