# A voter that its host reached only with small packets counted as healthy

**Found by** a model that tested the core. It dropped the packets over 3,000 bytes between a busy guest's host and one store node, in either direction. The disk was mostly listed as healthy, the maintenance of a second node was granted a minute later, and the guest then completed nothing. 0.4.0 has the bug too.

**Cause.** The link timed out every 6 s and was up again within 10 ms, since a handshake needs no large packet. A host reports only a link that stays down for 2 s, and each catch-up from the peers ended the replica's lag.

**Fix.** After a timeout, a link must exchange the probe's echo of 12 KiB on a connection of its own before it counts as up. The log names the path MTU. Links between store nodes do the same.

**Cost.** One more handshake after each timeout. A node behind such a path no longer gets small requests between the timeouts. So a guest whose requests all fit through such paths stays stalled after an unrelated cut, until they are repaired. On 0.4.0 it continued, but one 64 KiB write of any guest of that host stalled it there too.

**Not covered.** The path shows only 6 s after a request has used it, so not while its guests are idle.

**Test.** `TestLinkStaysDownAfterATimeoutUntilAnEchoReturns` in `internal/store/link`.
