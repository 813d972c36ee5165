# `disk recover` made a half-imported disk count as complete

**Found by** a tester (a model) of the operator's tools. After a restore, a VM booted from a disk that lacked most of its image.

**Cause.** The command raised the grant number and ignored the replicas' mark, which was applied only to a disk with an unrecorded grant.

**Fix.** One function applies every survey, before any number changes.

**Test.** `TestReplicasDecideWhetherAnImportHasCompleted/interrupted`.
