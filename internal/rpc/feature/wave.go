package feature

import "drainless/internal/rpc/pki"

// HealthCheck is an agent's answer to CheckHealth.
var HealthCheck = Define("health-check", pki.RoleHost)
