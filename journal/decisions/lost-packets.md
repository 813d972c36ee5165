# Lost packets that cost 200 ms

## Problem

[Loss probes](network-pauses.md) repair one lost segment of a pause. If Commit and its first retransmission were both lost, the pause was still 229 ms. With one store node down and 1% loss, 0.3% of the requests took over 200 ms, because each needed both remaining replicas.

## Options

| Option | Result |
|---|---|
| `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` of 20 ms | It worked in a prototype, and covers every message. It needs Linux 6.15, which most hosts lack. |
| More probes on the same connection | Not built. The existing ones did not repair the second loss, probably because the congestion window then admits no new segment. |
| Repeating on a new connection | The handshake takes CPU time inside a storm's pauses, and a lost SYN costs 1 s. |
| **Repeating on a second connection that is already open** | Chosen. It needs no kernel feature and no protocol change, so e5a5bb6 answers it. |

The options were not timed side by side.

An attempt opens its standby connection once the destination has launched, for one more TLS handshake. Only Commit is repeated, after 25 ms: an earlier loss ends in a rollback at the pause's deadline.
