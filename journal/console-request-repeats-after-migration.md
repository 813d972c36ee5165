# A repeated console request typed its input again after a migration

**Found by** a tester (a model) of the clients. A guest ran the command of one `request_id` twice, if a migration or 16 other inputs came between the two calls.

**Cause.** Only the agent knew the ids. It kept 16, and they did not move with the VM.

**Fix.** The agent keeps 100,000 per VM. A migration sends them before the first round, and in the pause only those that are newer. The chunk kind is optional, so an earlier agent still takes the VM.

**Cost.** 16 bytes per input in the runtime directory, up to 1.6 MB per VM.

**What remains.** The ids end with the VM's boot, so a request that is repeated after a cold start reaches the new guest. An agent of an earlier release does not take them.

**Tests.** `TestConsoleRequestsMoveWithTheGuest`, `TestInputLogKeepsTheLastRequestsAcrossAWrap`. `TestConsoleRequestIsNotRepeatedAfterAColdStart` is expected to fail.
