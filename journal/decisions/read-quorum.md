# How many replicas a read asks

## Problem

A read asked all three replicas for versions and one for the payload. At low load each message costs a wake-up on both sides,
so the number of messages is most of a read's cost.

## Options

| Option | Messages | How |
|---|---|---|
| Three | 6 | The two fastest replies decide. |
| Two | 4 | One payload and one list of versions. The third is asked after a hedge delay. |
| One | 2 | The host keeps a byte per block with the replicas that have its latest version, learned from write replies and quorum reads. An unknown block takes two. Commit b9777a6. |

8 VMs on 4 hosts, 4 KiB requests, 90% reads, Zipf 1.1, tmpfs, 12 CPUs of a machine at a load average of 40 to 55. Three
alternating runs of 6 s, all checked, with no violation. CPU is host plus store, in µs per request.

| Option | CPU at 16,000 IOPS | Host `write` calls per request | p99 ms | IOPS at depth 128, thousands | CPU there |
|---|---|---|---|---|---|
| Three | 181, 311, 266 | 2.75, 3.10, 2.65 | 5.6, 2.1, 4.7 | 120, 231, 261 | 39, 35, 31 |
| Two | 228, 277, 233 | 2.61, 2.65, 2.35 | 2.4, 1.1, 4.0 | 112, 205, 236 | 40, 39, 35 |
| One | 179, 193, 220 | 1.90, 1.95, 1.98 | 6.8, 2.5, 1.4 | 189, 221, 259 | 26, 33, 29 |

In full batches the options are within the noise, since a list of versions is small beside the payload. Three seemed 10% ahead
of two there, so a variant asked three from 32 pending requests on. It gave 207, 250 and 224 against 204, 248 and 230, and
was dropped. At low load two saves about a tenth, in two runs of three, and one saves about a quarter.

## One replica breaks a promise

A replica that has every write of this owner is not current if there is a newer owner.

1. Host A writes block 0 on all three replicas, and is then wrongly confirmed down.
2. Host B fences replicas 0 and 1, and overwrites the block there. Its guest sees the write complete.
3. A reads from replica 2, which missed the fence, and gives its guest the old data.

`TestDeposedOwnerCannotReadFromAReplicaThatMissedTheFence` fails with the experiment enabled. Only a second replica's answer,
given after the read began, rules this out, and at low load that is the message that was to be saved. A lease would too, but
then a new owner would wait for it to expire, and safety would depend on clocks.

## Choice

Two, and three where a hedge would cost more than a message: before a session's first read has finished, from a mean latency
of 20 ms on, and when fewer than two nodes are connected and on time.

The hedge delay is four times the mean read latency, between 2 and 80 ms. Each part answers a failure:

- With a fixed 2 ms, a saturated disk made every read hedge, which more than doubled its load.
- A sample starts at the read's last hedge. Otherwise each read from a frozen node would raise the mean, and so the next delay.
- Without the upper limit, one read that had waited a minute for a quorum made the next hedge wait for minutes. The membership
  tests found that.
