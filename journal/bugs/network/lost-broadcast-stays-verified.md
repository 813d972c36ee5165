# A host that lost its broadcasts stayed `verified`

**Found by** a model tester of networks. It booted guests that no ARP request reached.

**Cause.** A verified network sent no broadcast probe again.

**Fix.** One is sent before each boot, and in a periodic check after 45 s.

**Cost.** Each host floods a few frames a minute.

**Test.** `TestNoGuestBootsOnAVerifiedHostThatHasLostItsBroadcasts`.
