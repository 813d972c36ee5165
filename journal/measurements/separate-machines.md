# Runs on separate machines

The final figures are in `docs/development/separate-machines.md`. This page has what the first runs found. All
machines were virtual, with software tunnels between them: a round trip took 1.7 to 5 ms, and the
clocks were up to 41 ms apart.

## A DNS name stopped every controller

The first run never started. The benchmark passes each machine's name to `--etcd-peer-listen`, and
etcd binds only to IP addresses and to the literal `localhost`. Every test had used loopback addresses.
The controller now resolves the name, and its tests use one.

## The barrier

**Clock skew.** A barrier was a wall-clock time. With clocks 38 ms apart and turns that take 60 ms,
that alone would have used the 100 ms within which the pauses must begin. The command now carries a
delay from its receipt. The error is then the difference in delivery time: on 134 sources the first
pauses began within 9 to 14 ms. The old form was not run, since its error is the measured skew.

The storm then ran three times, on 134 host machines with 2 cores each. Each row is one run with one
more change, among unrelated commits, so the differences are indications only.

| Change | Pause p50 / p99 (ms) | Paused at once | 99.5% of starts | All starts | Valid |
|---|---|---|---|---|---|
| Delay instead of a time | 6.6 / 36.7 | 677 | 75 ms | 300 ms | no |
| A late pause may use half of the deadline | 8.9 / 44.2 | 873 | 70 ms | 178 ms | no |
| Evenly spaced turns | 6.1 / 30.5 | 244 | 65 ms | 75 ms | yes |

**One late guest** made each of the first two runs invalid, a database both times. A burst dirties
about 4 MiB in 100 ms, several of the 402 databases are in one at any instant, and the last pages
could take only an eighth of the deadline, so such a guest went on with more rounds. Letting it use half
helped less than expected, and has a price: in the third run the longest pauses were those that sent 1.6
to 4 MB, in 55 to 71 ms, and one rolled back. A round that is already on the wire cannot be recalled, so a
burst just before the barrier on a slow link can still make a run invalid.

**Turns.** A host's pauses took turns, and all that were left after 60 ms started together. That was
tuned on one machine, where a turn takes under 1 ms. Here it takes two round trips, so half of the pauses
started at 60 ms, and those were the slow ones. The kth of N waiting pauses now waits for at most k/N of
the window, which changes nothing while turns are fast.

**The wall clock came back in part.** On one overloaded machine the command itself arrives late, so a host
now shortens the delay by what its clock says the transit took, beyond 10 ms. A host whose clock is ahead
cannot tell that from transit, and starts early: by up to about 25 ms with clocks 64 ms apart. Measuring each
host's offset on its heartbeats would separate the two. That is not built.

**Eight more storms**, on one set of 4-core machines, in order:

| Code | Pause p99 (ms) | Spread (ms) |
|---|---|---|
| `66c767e`, with real-time pauses | 29.0, 26.9 | 62, 119 |
| `b1fb439`, and a guest with over 1 MiB dirty does not wait for its turn | 34.5, 38.7, 60.8 | 73, 63, 178 |
| `8d00e0a` | 70.1, 71.0, 53.3 | 219, 79, 91 |

Skipping the turn was meant to start a bursting guest's last round earlier. One run in three still had a late
guest, so it was dropped. The rising p99 looked like a regression, and is not one: in each run over 50 ms, one
machine had at least 86% of the long pauses, its median time to stop a guest, which
involves no network, was 6 to 25 times the usual 0.36 ms, and without it the p99 was 22 to 28 ms. In the last
three that machine had 14 times the median steal time.

**The late guest again.** On new machines with synchronized clocks and no starved one, `a1c6521` had a p99 of 20.9
and 16.5 ms. Both runs were invalid, with spreads of 139 and 131 ms, and in each all pauses but one began
within 86 ms. That one was a database with one round more, as after a burst during its wait for a turn. Checking
its dirty memory only at the barrier's time, as `b1fb439` did, misses such a burst. A waiting pause now checks
every 20 ms and stops waiting above 1 MiB (`e6c0744`). Two smaller storms of 360 guests, with three times the
bursts, alternating:

| Spread of each barrier (ms) | Before | After |
|---|---|---|
| 24 barriers, idle store | 77 to 84 | 66 to 92 |
| 16 barriers, 80 ms storage, links capped at 700 Mbit/s | 160 to 312, median 240 | 105 to 331, median 179 |

The first was meant to reproduce the late guest and did not, probably because fast storage lets a burst reuse a
few buffers. The second shows the limit: on a saturated link a single round outlasts the window.

The three storms of `5fef74c` were all valid, with spreads of 65 to 70 ms. That commit also has a window of 65 ms
instead of 75 and a new pre-copy policy, so the check's own share of the gain is not known.

**The late guest is not fixed.** On a new set of machines, prepared in the same way, the first three storms of `ef61150`
were all invalid, with a p99 of 33 to 36 ms where `5fef74c` had had 15 to 16. The agent's priority handling had changed in between,
so the two commits then alternated on those machines:

| Code | Pause p50 (ms) | Pause p99 (ms) | Spread (ms) | Wave (s) | Valid |
|---|---|---|---|---|---|
| `5fef74c`, earlier machines | 4.7, 5.2, 5.2 | 15.0, 15.6, 16.3 | 65, 69, 70 | 7.3, 6.2, 6.8 | 3 of 3 |
| `5fef74c` | 6.3, 6.9, 6.7 | 29.1, 30.0, 45.4 | 186, 306, 71 | 13.6, 13.6, 13.2 | 1 of 3 |
| `ef61150` | 7.1, 6.7, 6.2 | 38.5, 32.0, 33.0 | 141, 89, 133 | 10.6, 12.3, 8.5 | 1 of 3 |

So the machines explain the doubling, though three runs each cannot exclude a difference of a few milliseconds. Their round trip
had a p99 of 6 to 7 ms instead of 4.4. All 13 late guests of the nine runs were databases, which had sent 20 to 30 MiB
for 16 MiB of memory. They came from 13 different source machines, so leaving out more machines would not have helped. The
individual rounds were not traced. Three valid runs on one fast set were too few to call the problem solved.

## Faults

Four runs of `scenarios/machines/faults.yaml` before the final one were valid with no violation.

- The first had the planned faults. Its 60 rounds ended 4 s after the replaced store node had come
  back, before the rebuild had finished, so the scenario now has 90.
- The second had 41 random faults in 260 s, over 15 ms of added delay and 0.1% loss: 13 partitions of a
  host, and 28 power losses of one machine, of all store nodes, of all controllers or of every machine at
  once. 229 guests were lost and cold-started, one handoff was in doubt and resolved itself, and 2.9
  million requests were checked. A store node was then destroyed, and its replacement rebuilt in 19 s.
- The third, at `8d00e0a`, had the final run's faults, a pause p99 of 107 ms and a maximum of 535 ms.
- The fourth, at `5fef74c`, had the same faults, a p99 of 33 ms and a maximum of 50 ms.

A power loss at a fixed time often hits a host that the wave has just emptied, as two of the final run's three did.

**A clock that steps back costs 10 s.** A node that restarted after its clock had been set back was
refused by the leader for 10 s, because streams are ordered by the node's wall clock and an ended stream
outranks earlier ones for that long. Guests were unaffected, and the wave waited. It was left as it is: an
order that survives a reboot needs a durable counter on hosts that keep nothing on disk.

**Three pauses of 255 to 292 ms** in the first run spent about 250 ms between Commit and Running, with
no partition between the two hosts at the time of the first. The length fits one TCP retransmission
timeout, and the tunnels do drop packets, and [network-pauses.md](../decisions/network-pauses.md) has the evidence and the fix. Later runs had eight more, of 227 to
535 ms. The limit on deferred work was a suspect while it was 250 ms, but by then it was 300 ms, and seven of the
eight were shorter.

## Power loss at the moment of safety

The first wave across machines, `patch-wave.yaml` at `8d00e0a`, only killed each safe host's agent and erased its
runtime directory: 60 hosts in 71 s, 742 handoffs, no violation. A kill closes the agent's connections, which a power
loss does not. The real power loss takes 57 to 105 ms to arrive, in which the agent could still finish something, so every
second wave also stops the agent at once. All three runs, of 20 power losses each, lost no guest and had no violation.

In the third, one drain took 16 s instead of 2 and had two rollbacks, with round trips of 37 and 80 ms. Over the run its
machine had 59 s of steal time, against a median of 16 s among the hosts, and the most TCP retransmissions.

## The first installation

The units had never run under systemd. The deployment page and the runbook were followed on four machines, with
systemd 252 as PID 1 of a namespace on each. No command failed, and it found these:

- After a finished wave of one host, every `vm start` chose that host while three others were empty, because
  the preference for patched hosts never ended. It now ends with the wave.
- Installing the package restarts all of a machine's units at once, which cannot give the order that
  `store_metadata` 2 needs on shared machines. The page now splits the installation in two. That was tried
  from `d3c8dc0`, on three systemd instances of one machine, with guests running.
- The machines did not permit raising a hard resource limit, so `LimitRTPRIO` had no effect and remains untried.
  So does `OOMPolicy`, for lack of a memory controller.

A second installation, at `ef61150`, found that `vm create` without `--host` fails with the page's settings: every host is in
the pool `general`, and the VM is in none. The error blames free memory and names no pool. The page now gives `--pool`.

## Wrong guesses

- The store seemed to need four times more CPU per request after a series of speed changes. The old and
  the new build, run one after the other on the same machines, used 25.3 and 23.5 s. It was the machines: two
  sets of the same size differed that much. Compare figures only within one set.
- The unattended wave was first tried with its 20 hosts and 200 guests on five 2-core machines. It halted
  after 5 hosts on its pause budget, as it should, with no guest harmed. It needs a machine for each host.

## The repeat at ef61150

The storm had been valid three times at 5fef74c, with a p99 of 15 to 16 ms. On another set of machines, ef61150 had twice that and was invalid three times. The two commits then alternated there:

| Commit | Pause p99 (ms) | Spread of the starts (ms) |
|---|---|---|
| 5fef74c | 29, 30, 45 | 186, 306, 71 |
| ef61150 | 39, 32, 33 | 141, 89, 133 |

So the machines made the difference. The late guests had sent 20 to 30 MiB for 16 MiB of memory. That a burst on a slow link misses its barrier is not rare, and is not fixed.
