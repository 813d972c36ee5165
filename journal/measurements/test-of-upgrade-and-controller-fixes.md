# A test of the upgrade, the controllers' fixes and the simulation's oracle

A model tested these changes for 35 minutes on five shared cores, with real processes unless a row says otherwise.

| Run | Result |
|---|---|
| 12 clusters of 0.3.0 went through 0.4.0 to this release in random orders, with failovers and a restored backup of either release. In 11, a node of 0.3.0 kept features disabled, and 3 had a wave's permit open | No violation. The first two could not compare their imported disk, by a mistake in the script |
| Upgrades from 0.4.0: one under waves and snapshots, and two with a Linux guest on QEMU 10.0 | Held |
| Three controllers with 512 descriptors each, and 900 simulated nodes | With one killed, the others took 768 nodes, had at most 478 descriptors and kept answering. A limit of 64 leaves too few for the controller's own files |
| The leader's etcd port cut, its file system frozen, and the leader frozen | Takeover after 4.5 s, 4.8 to 5.6 s, and 1.5 to 1.8 s. With a frozen file system, 0.4.0 takes about 2 s. In both releases a command at the old leader can wait about 12 s. No write was lost |
| 41 restarts of all or all but one of 3 or 5 controllers, 22 of them with mixed releases, and 15 given-up minorities | Each given-up controller was refused, and no other |
| Simulation, seeds 82,035,001 to 82,045,000 at afc2cef3 | 401,787 handoffs, and [one stall](../bugs/store/restored-admission-supersedes-running-owner.md), now fixed |
| Seeds 82,045,001 to 82,055,000 at f23da274, with the narrower exemption below | 413,251 handoffs, and [one stall](../bugs/store/forgotten-start-supersedes-running-owner.md), open |
| Seed 82030060 at 134730f5 | [Traced](../bugs/store/two-seal-gaps-leave-no-quorum.md), open |

No seed had a wrong read, a lost write or a second running copy. The first batch ran 9,734 of its seeds, since a worker ends at a failure. The fix itself ran only the seeds of the simulation's tests.

## Second reading

- The exemption for slow routes skipped 15% of the waves' permits. It now applies only while such a route is still slow.
- The exemption for recoveries skips about half of the comparisons. A later sample has the same writes, so it stays.
- The wait for a stop and both added heartbeats follow the real nodes. The rarer `store abandon` is stricter, and has shown both stalls.
- The tests that went with the code for 0.3.0 assert only removed behaviour, except that a stored stop mark refuses earlier grants. The changed tests of controller restarts are as strict.

## Leads

- Leaders that freeze within 30 s of each other raise a host's reconnect delay, so that a migration waited over 20 s. The backoff is that of 0.4.0.
- A full controller does not prefer store nodes, so it might refuse the witnesses.
- No upgrade ran with libvirt or QEMU 11.1.
