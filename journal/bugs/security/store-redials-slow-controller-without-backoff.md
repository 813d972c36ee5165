# A store node with a revocation redialed a slow controller without backoff

**Found by** a model tester of the fixes, with a proxy that completed each handshake and then answered nothing. The node connected every 10.5 s for good. Without a revocation, and in release 0.4.0, the gaps grew beyond 30 s.

**Cause.** The [exchange before the Hello](revoked-operator-confirms-restore.md) has its own timeout, whose error the pacer took for a refusal. A fixed rate of handshakes keeps an overloaded controller overloaded, and one removed host is a revocation.

**Fix.** That timeout counts as a silent controller.

**Cost.** None beyond the backoff that every other node has.

**Test.** `TestStoreNodeBacksOffAfterItsExchangeOfRevocationsTimesOut`.
