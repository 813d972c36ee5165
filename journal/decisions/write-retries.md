# Repeating refused writes

## Problem

A host repeated every refused write with its payload: every 50 ms if the member was unavailable, and with a backoff of up to 500 ms if it was full.
That is up to 160 MiB per disk and round. At the backlog limit it also lost the order, so new writes took the space that the oldest one needed
([the bug](../bugs/store/write-backlog-pins-store-at-limit.md)).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| After any refusal, send only the oldest writes | A refused new block would stop the overwrites and the discard behind it, which the node accepts. So the backlog limit has its own flag. |
| One window per segment | One full node would throttle a segment whose other two members have space. |
| A window that starts at 4 and doubles per round trip | On a node that stays at its limit, up to half of the payloads are refused, so a link at 80% never drains. |
| **Acceptances release writes, per member** | It needs no window size: each refusal shrinks the number in flight by one. |

## Choice

| Writes | Sent when |
|---|---|
| Refused for the backlog, and new ones behind them | One per write that the member accepts, and one more per 16. A timer restores four in flight. |
| Refused for another reason | The four oldest at each timer, and two per accepted repetition, so 1,000 follow within eight round trips. |
| Discards | At once, and all at each timer. They have no payload. |

A write that finishes on two members before its turn at the third is still sent there, unless that member has refused it and therefore copies it.

## The other repetitions

| Repetition | Bound |
|---|---|
| After a lost packet | Was 1 MiB per disk every 20 ms. It now has [a budget per link](../bugs/store/many-disks-delay-quiet-neighbor.md). |
| Hedges and redundant reads | [The read budget](read-budget.md) |
| A catch-up of a replica that is only slow | [Postponed](../bugs/store/catch-up-keeps-slow-node-slow.md) |
| After a reconnect or a new configuration | Everything pending, once per event. Unchanged. |
| Refused reads, fences and registrations | Every 50 ms, without a payload. Unchanged. |
| A read that waits for the search for a corrupt block | Every 50 ms, with its payload, but only for that block's reads. Unchanged. |
