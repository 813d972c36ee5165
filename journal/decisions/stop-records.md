# Stop records

## Problem

A restarted controller or store replica cannot tell whether its directory was rolled back, so it waited for the nodes that might have the only other copy of a write. Beside a dead machine that wait has no end, although an orderly restart is no different from a pause.

## Options

| Option | Result |
|---|---|
| Vote if a running peer led or followed | That peer may lag, and the absent member's commits are overwritten. |
| A record on tmpfs with the boot id, the inode and an age limit, unlinked at the start | Rejected. A copy of the directory runs on another machine, the original starts, and its record is still there. That is the variants `NO_VOUCHER` and `NO_PEER` of the models, and 0.4.0 detects it. It also needs a timer, and ends at a reboot. |
| A token with every peer, any of which confirms it | `ANY_VOUCHER`: a copy starts with one peer, and the original with the other. |
| **A record in the data directory, confirmed once by the nodes that every other start must ask** | Chosen. It has no timer. A controller also needs [a marker on tmpfs](../bugs/controller/accepted-copy-leaves-stop-token-valid.md). |

**Controller.** A member starts if etcd has a leader or if all members answer. If its stop ends the quorum, the remaining peer is part of both ways. That peer keeps a token in memory, and discards it at any other request of the member and at any etcd leader. It takes the token only once it has no leader, since a read in an old term changes no log. `--accept-old-records` now asks the peers once, so that it discards the token too.

**Store node.** A process votes after the controller's admission, or after both other voters have answered. So the controller and one voter together see every process. The voter counts the first question of a process, and not its positions, which lag. The record is then an exact position, a kind of evidence that already existed.

## Cost

A controller's stop asks its peers for their members, which takes up to 2 s if one is silent. If it ends the quorum, it takes up to 1 s more. Each daemon syncs one small file. 0.4.0 ignores the files, the flag of the reply and the field of the admission, and as a peer or leader it confirms nothing, so no format changes.

## Not solved

- A crash, a power cut, or the reboot of a controller. With machine 2 cut off, 1 commits with 3, 3 dies, and 1 is rolled back. Machines 1 and 2 then hold the same state as after a plain crash of 1 beside a dead 3, so no rule can tell the two apart.
- Both remaining machines are down together. Tokens on disk would be rolled back with the directories.
- A copy on another machine that starts with `--accept-old-records` while it cannot reach the peer. The original and that peer are then a second set of controllers, as if the original had only been paused.
