# Stalled TLS handshakes delayed a controller's new connections

**Found by** a model that fixed [idle connections](idle-connections-stop-api.md). 768 peers without a certificate that sent one record delayed a client by 3 s.

**Cause.** Each held one of 128 permits for 500 ms, although it used no CPU time.

**Fix.** A handshake releases its permit when it first waits for its peer. At 2,048 unfinished ones the oldest is closed, once it is 500 ms old, so that [a reconnect of the fleet](../../measurements/fleet-scale.md) still advances. A flood of over 4,096 a second therefore still delays others. The fleet benchmark's 10,000 hosts connected and survived two failovers with this; 40,000 were not run.

**Test.** `TestStalledHandshakesDelayNoOther`, `TestOldestUnfinishedHandshakeIsClosedAtTheLimit`. `TestBusyHandshakesDelayAnotherButDoNotBlockIt` replaces a test that required the delay.
