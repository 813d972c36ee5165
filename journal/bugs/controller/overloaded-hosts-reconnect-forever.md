# Hosts that share too little CPU time reconnect without end

**Found by** the [fleet benchmark](../../measurements/fleet-scale.md#a-wave-stalled), with 10,000 simulated hosts on 3 CPUs.

**Cause.** After a failover the handshakes delay the heartbeats of other hosts beyond the timeout of 6 s. Those hosts dial again, and a handshake that times out has still used the CPU.

**Tried:** a random delay before the next dial, from the second consecutive timeout, whose bound doubles up to a maximum. The real `nodelink.Run` ran on a virtual clock, for 50 hosts on one modelled CPU of which their heartbeats take half. The table has the dials in the fifth minute after the failover, in six runs each.

| CPU time of all 50 handshakes | 10 s | 15 s | 25 s | 50 s |
|---|---|---|---|---|
| No delay | 0 | 193 | 150 | 150 |
| Up to 16 s, after a silent stream | 0 | 0 | 150 | 150 |
| Up to 16 s, also after a silent dial | 0 | 0 | 111 to 125 | 119 to 129 |
| Up to 64 s, after both | 0 | 0 | 0 | 78 to 91 |

**Fix.** That delay only raised the load at which the loop starts, and was dropped. The [later backoff](../../decisions/reconnect-backoff.md) ends the loop.

**Tests.** `TestHostsThatLackCPUTimeStopReconnecting` and its control `TestHostsWithEnoughCPUTimeStopReconnecting`.
