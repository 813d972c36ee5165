# After a restore, a stop was confirmed by discarded replicas

**Found by** a reading of the code by a tester (a model). The core reproduced it with simulated nodes.

**Cause.** The mark was the one grant that skipped `checkGeneration`.

**Fix.** It waits for the same store nodes as any other grant. The stop of an `--auto-restart` VM waits with it, after its guest has ended.

The simulated store nodes now report a recovery's fence, as real ones do. The mark's number had hidden that gap in `TestDiscardedReplicasGetNoGrantAfterARestore`.

**Test.** `TestStopIsNotMarkedOnDiscardedReplicas`.
