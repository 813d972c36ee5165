# A full store refused hot-plug for lack of a quorum

**Found by** a tester of the core (a model).

**Symptom.** With three nodes at 90%, `vm attach` for a running VM failed with "has no quorum: store-0 is full". The same VM could boot and migrate.

**Cause.** The controller had one test for a segment that waits, which counts a full node as absent. An attachment needs only a fence, which a full node takes. The fence of a disk that leaves after `host confirm-down` had the same test, so that disk could not be detached and deleted to make space.

**Fix.** Both count full nodes. A growth is still refused on a full store, where no new block could be written.

**Cost.** None.

**Tests.** `fullstore_test.go` in `internal/controller/core`.
