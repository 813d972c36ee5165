package feature

import "drainless/internal/rpc/pki"

// Libvirt allows VMs with a LibvirtSpec, which a node of release e5a5bb6 would take for stand-in VMs.
var Libvirt = Define("libvirt", pki.RoleHost)
