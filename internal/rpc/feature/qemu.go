package feature

import "drainless/internal/rpc/pki"

// VerifiedTCGPages lets a TCG guest boot without padding on QEMU before 9.0. An earlier host cannot receive it.
var VerifiedTCGPages = Define("verified-tcg-pages", pki.RoleHost)
