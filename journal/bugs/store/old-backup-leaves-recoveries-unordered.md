# Under a backup of 0.4.0, a recovery that was given up still replaced the later one

**Found by** a tester (a model) of [the order of recoveries](recovery-reuses-generation.md), on real processes. Every node was upgraded. A backup of 0.4.0 was restored twice, each time with a `disk recover` and an import. When the first recovery's nodes returned, the disk had the first import's data. 0.4.0 does the same.

**Cause.** The restored records have the lost store nodes with the features of 0.4.0, and a lost node cannot report later ones. So they held `recovery-times` back for `--store-dead-after`, and a recovery in those five minutes got no time.

**Fix.** A confirmed recovery of a restored disk enables that feature unless a connected node lacks it.

**Cost.** An absent node that really runs 0.4.0 is refused from then on, until it is upgraded. For a store node or a controller the timeout would have done the same. A host's guests keep running.

**Test.** `TestSecondRecoveryFromABackupOfAnEarlierReleaseOutlastsTheFirst`.

## Beside a connected node of 0.4.0 (`recoveries-during-upgrade-are-unordered`)

There a recovery still had no time, since that node would refuse its token. An earlier recovery from the same backup could then replace it.

**Fix.** The confirmation is refused, changes nothing, and names the node. It succeeds once each such node is upgraded or stopped, and neither ends a guest.

**Cost.** The mark of a restore or confirmation is permanent. So a disk that had one long ago, and loses two replicas during the upgrade from 0.4.0, waits for the rest of that upgrade. A leader of 0.4.0 still recovers without a time.

| Rejected by reading | Why |
|---|---|
| Enable the feature regardless | The leader would refuse every node that is not upgraded yet. |
| Order them by the version, which 0.4.0 understands | It has 12 bits for the generation, and two restores of one backup have no state that differs but the clock. |
| Refuse only while a member is absent | A recovery without a survivor may be on nodes that the records lack altogether. |

**Test.** `TestSecondRecoveryBesideAHostOfAnEarlierReleaseOutlastsTheFirst`.
