# Sessions for stopped disks, and a reserve for recovery

**Stopped disks.** They sent nothing, so a cut went unreported and a new replica's position stayed unknown. A session fixes the first. The second also needs
the fence repeated, which costs one message per idle replica every 5 s and no commit. It replaces verification by an owner's query.

**Full nodes.** Unsettled writes free nothing. In the prototype's measurements, 11 of 16 replays on 48 MiB nodes stalled, and three interrupted recoveries took nodes from 70% to 99%.

| Option | Result |
|---|---|
| Repeat the replay after a recovery | Alone it fixes none, because the recovery needs space too |
| Also count unsettled blocks three times | All 16 finish, but interruptions still fill the nodes |
| Resubmit inside the client | Rejected by reasoning: an unfinished write would overtake a finished, overlapping one. The device replays its log instead |
| Drop an interrupted recovery's rewrite | Rejected by reasoning: a seal on one member may have made it the only valid version |
| Share the page of equal bytes | Chosen with the first two. Eight interruptions leave a 70% node below 80% |

**Cost.** Log format 4, a read per shared run, and four concurrent writes per segment above the limit. Reads wait during the added recovery, and
with a voter down that recovery may itself wait for space. Each interruption still adds index entries until a recovery finishes.
