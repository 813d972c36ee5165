# A removed controller counted as disconnected for good

**Found by** a model tester of the operator's tools, who went from five controllers to three as the runbook says. `cluster status` kept listing the other two, and `drainless_controllers{state="disconnected"}` stayed at 2, so `DrainlessControllerDisconnected` could never end.

**Cause.** A controller's record is never deleted, and the status listed every record.

**Fix.** The status and the leader's warmup omit a controller that has not linked since the restore and is no member of the embedded etcd. An external etcd does not say which controllers remain, so a removed one stays listed there.

**Cost.** None.

**Test.** `TestStatusOmitsAControllerThatARestoreHasRemoved`.
