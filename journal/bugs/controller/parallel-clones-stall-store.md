# Clones have no concurrency limit

**Found by** a tester of the limits (a model).

**Symptom.** 48 clones at once grew a store node from 50 MiB to 1.5 GiB, and up to 18% of another VM's requests took over 200 ms. Three at a time took 0.2 GiB and delayed nothing.

**Cause.** `reconcileClone` starts every copy at once, and each has its own buffers and connections in a store daemon.

**Open.** Nothing was built, because a counter is not enough. The limit must hold per worker and per source, and cuts must bypass it. A queued clone must not fail by `cloneTimeout`, which runs from its first failed attempt, and a failing one must not block the others.

**Test.** `TestStoreNodeRunsOnlyAFewCopiesAtOnce` in `internal/controller/core/snapshots` is expected to fail.
