# A mutation reported a snapshot that it had not taken

**Found by** CI. In `TestHistoryCheckDetectsSnapshotMutations/cut-disks-separately`, all three replicas of one disk lacked a snapshot whose creation had succeeded.

**Cause.** The mutation cut the first disk, discarded the result, and confirmed only the other disk. Just after a migration, the first cut can be refused because its session has not yet heard from a quorum.
Under load, a build that logged both results had one such refusal in 615 cuts, and exactly that snapshot was unreadable. The production path refuses all disks if it refuses one; its 296 snapshots during 200 drains were all readable.

**Fix.** The mutation requires the confirmation of both cuts, so it removes only its own rule. The test also goes on after the wave until the history shows the expected violation, so a slow machine delays the detection and cannot prevent it.
