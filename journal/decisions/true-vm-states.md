# Keeping a VM's state true

## Problem

Three faults had one shape: the controller said `lost` or `stopped` of a VM that ran, or `running` of one that did not. They were hard to find because the code that decided ownership also armed timers and sent commands from inside predicates.

## Ownership as a function

`ownership.Decide` takes the VM's record, its open attempt and the hosts' reports, and returns whose copy has ended, whose claim is accepted and what happens to each other copy. A claim that the records do not show needs a round trip for signed grants. The function only says so; the core asks, and calls it again with the answer as an input. Every earlier test passed unchanged after the move.

## Records that must agree

An arrival changes the VM and its attempt in memory without a write, to keep a migration at two writes. Any later write of only one of them, for a cancellation or a doubt, gave the next leader half of the arrival. That caused both "lost while it runs" and "running for good without a guest".

| Option | Result |
|---|---|
| Save the VM too at each of those sites | The next site that someone adds repeats the fault. |
| Write at the arrival | Three writes per migration instead of two. |
| One record for both | An earlier controller could not read it during an upgrade. |
| **The write group adds the counterpart** | Chosen: still two writes, and no site can forget. |

A leader also completes a half arrival that the previous release has left in etcd.

## A stop after a restore

A stop of a VM without a known copy completed at once, although the VM had moved since the backup to a host that was disconnected.

| Option | Result |
|---|---|
| Wait whenever any host has not reported | A large fleet always has a dead host, so no lost VM could be deleted. |
| Wait only if the recorded host no longer has the VM and did not end it | Misses a source that has rebooted since, which every wave causes, and a VM that was started after the backup. |
| Ask the replicas, as a cold start does | Exact, but a stop would then need a store quorum, and a VM with a broken disk could not be deleted. |
| **Mark every VM at the restore, and also on that evidence** | Chosen. The mark goes when the owner reports the VM, or all hosts have reported. |

Not caught: a host that joined after the backup and is disconnected, if the source has also rebooted. The VM shows as `running` again once that host connects.

## Terms

A host keeps the highest term per VM, in the record that it already saves before it acts, so the check survives an agent's crash at no extra write. An old command that arrives before any new one is executed, which is the same as having arrived before the failover. Terms follow the clock so that they rise across a restore. If an earlier leader's clock was ahead, hosts would refuse the new one for as long, so a leader adopts a host's term that lies in its own future, behind a write that a deposed leader cannot commit.

## A follower's watch

A follower whose etcd member was cut off never saw the leader's last writes, so each of its claims failed. `WithRequireLeader` ends such a watch only if the member still answers, and a reload of 600,000 records takes too long to use as the remedy. The follower now reopens a watch that is silent for 0.7 s, from its last revision. Before, the test had no leader after 60 s; now the takeover takes 1.5 to 1.8 s in six runs. The first version of that test passed on the old code, because no write fell between the partition and the leader's death.

## Random operators

`test/randomized` failed 3 of 20 seeds before waves held their hosts until a proven reboot: twice two hooks ran for one host, and once a VM was lost without a power loss. Since then it has passed 50 of 50, with about 3,200 commands, 700 signals, 155 reboots and 206 node faults. Its first version signalled 30% of the commands at a random time and reached 4 of 94, because most commands end within 30 ms.

## An attempt that ended before the restore

An open attempt whose source had no copy showed its VM as `running` on the destination, because the source's result is normally the next message. Restored records can have an attempt whose result never comes, so a stopped VM showed as `running` for 15 s. It now shows as `unknown` until the source has reported a handoff or the destination a copy. The first test passed on the old code: a destination that still remembers the VM's end reports it, so the fault needs a reboot or a second move.

## A released source that is the owner again

One of 50,000 simulated seeds ended with a VM that was `running` for good without a guest. The destination's guest had died at once, and its host then lost power, so the source stayed released. After a confirmation of the records, the source's copy was accepted as the owner again, and "arrived and active" was taken to mean that the destination runs it. That now also needs the owner's grant to be the attempt's or later. The VM shows as `paused`, with `migration resolve` as its remedy.
