# Test of the store link and permit fixes

A model tested the echo after a timeout and the evidence for store permits, with real daemons as separate processes. The machine's load average was up to 230, so times are rough.
It found [a stall without its cause](../bugs/store/stall-omits-path-mtu.md), and [a cost of the echo](../bugs/store/mtu-black-hole-gets-permit.md).

| Run | Result |
|---|---|
| Freezes of 9 s, kills, restarts and cuts, idle and under load, at 1 to 5 Mbit/s too, against new and 0.4.0 store nodes | Every link was up within 2.7 s (0.4.0: 1.9 s), and every permit came within 8 s. |
| The longest stall around a 9 s freeze of two store nodes, at full link speed | 9.0 to 9.5 s, and 9.0 to 9.4 s on 0.4.0. |
| Four plain waves over shared machines, six waves that upgrade 0.4.0, and a rolling upgrade of the store nodes | All finished, and `check` found nothing. |
| Three more upgrading waves | They halted with "rebooted before its hook ended, or at an unknown time". The script simulates a reboot without a new kernel. Their seeds passed once it waited for the nodes to reconnect before it ended the hook. |
| The scripts of the three fixed bugs, once each | Passed. |

**Changed tests.** The link fixture accepts echoes, and checks every other request as before.

**Leads.**

- At 1 Mbit/s, beside a guest with 64 requests pending, another guest's write took 34 and 51 s after a freeze, and 14 s with an agent of 0.4.0. The links were up within 2.1 s. At 2 Mbit/s it took 19 and 21 s against 21 and 34 s, and without a fault 15 and 17 s against 8 and 11 s.
- Two plain waves had a step of 63 and 95 s, where others took up to 37 s. The cause was not established.
