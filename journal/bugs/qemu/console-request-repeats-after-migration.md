# A repeated console request typed its input again after a migration

**Found by** a tester (a model) of the clients. A guest ran the command of one `request_id` twice, if a migration or 16 other inputs came between the two calls.

**Cause.** Only the agent knew the ids. It kept 16, and they did not move with the VM.

**Fix.** The agent keeps 100,000 per VM. A migration sends them before the first round, and in the pause only those that are newer. The chunk kind is optional, so an earlier agent still takes the VM.

**Cost.** 16 bytes per input in the runtime directory, up to 1.6 MB per VM.

**After a cold start.** The agent's ids end with the VM's boot, so a later repetition reached the new guest. Handing them to the controller at the VM's end would miss a lost host. So the controller saves the id and the boot before it sends an input, and the result afterwards. It answers a repetition from that record, and with `ABORTED` if the boot has ended without a result. That costs two writes to etcd per input, and inputs count among the controller's 100,000 request ids.

**Tests.** `TestConsoleRequestsMoveWithTheGuest`, `TestInputLogKeepsTheLastRequestsAcrossAWrap`, `TestConsoleRequestIsNotRepeatedAfterAColdStart`, `TestRepeatedConsoleRequestReachesNoLaterBoot`, `TestUnansweredConsoleRequestFollowsOnlyItsBoot`.
