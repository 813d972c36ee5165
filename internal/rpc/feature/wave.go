package feature

import "drainless/internal/rpc/pki"

// HealthCheck is an agent's answer to CheckHealth.
var HealthCheck = Define("health-check", pki.RoleHost)

// MaxThrottle allows a limit on throttling, which a host of release e5a5bb6 would ignore.
var MaxThrottle = Define("max-throttle", pki.RoleHost)
