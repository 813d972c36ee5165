package feature

import "drainless/internal/rpc/pki"

// ScopedRevocations allows a revoked serial number that names its CA, which a node of release 0.4.0 would not enforce.
var ScopedRevocations = Define("scoped-revocations", pki.RoleStore, pki.RoleHost)
