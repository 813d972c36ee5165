package feature

import "drainless/internal/rpc/pki"

// VMSettings allows nodepb.SaveVmSettings.
var VMSettings = Define("vm-settings", pki.RoleHost)
