# Two notice hooks of one group ran at once

**Found by** the model tester of waves. It took a pause or a failover during the first hook.

**Cause.** Both withdraw the notice, which frees the group's budget while its hook still runs.

**Fix.** The runner, which outlasts both, starts no hook beyond `--max-per-group`, and no second one for a VM. The wait does not count as a stall while a runner calls. Storing notices was rejected: it costs a write per notice, and the leader would still need the runner's word for a hook's end.

**Cost.** A program that serves notices through the API must keep that count itself.

**Test.** `TestNoticeHooksKeepTheirGroupsBudget`.
