package feature

import "drainless/internal/rpc/pki"

// UEFIVariablesDisk allows VmSpec.UefiVariablesDisk, whose grant a node of release e5a5bb6 would refuse or omit.
var UEFIVariablesDisk = Define("uefi-variables-disk", pki.RoleHost)
