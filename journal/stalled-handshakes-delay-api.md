# Stalled TLS handshakes delay a controller's new connections

**Found by** a model that fixed [idle connections](idle-connections-stop-api.md). 768 peers without a certificate that sent one record delayed a client by 3 s.

**Cause.** Each holds one of 128 permits for 500 ms. More than 256 a second therefore fill the backlog. Established connections are not affected.

**Open.** No fix was built. Releasing the permit while a handshake waits for its peer would remove the bound on open handshakes, which [a reconnect of the fleet](fleet-scale.md) needs, and would have to be measured at that scale. A firewall that admits only nodes and operators avoids it.

**Test.** `TestStalledHandshakesDelayNoOther` is expected to fail.
