package feature

import "drainless/internal/rpc/pki"

// UEFI allows VMs with UEFI, which an earlier host would boot with SeaBIOS.
var UEFI = Define("uefi", pki.RoleHost)

// ConsoleInput is GUEST_ACTION_WRITE_CONSOLE.
var ConsoleInput = Define("console-input", pki.RoleHost)
