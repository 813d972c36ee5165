# The controller's decisions: one level-triggered core

## Problem

Any controller may die between any two steps, and a stale record must never start a second copy or destroy a moved VM. The failure reports that we read about other systems are nearly all of one kind: a workflow was interrupted, and its cleanup or retry believed the record.

## Options

Only the last was built; the others were rejected by reasoning, so they have no numbers.

- **A goroutine per operation, with checkpoints.** Every checkpoint needs its own recovery path, and those run only after a crash.
- **A persistent state per protocol step.** About six writes per migration, and the record still trails the hosts.
- **Reconciliation from records and reports.** A VM's function compares its record with the hosts' current reports and names the commands that it requires. A command is sent once per session for as long as it is required. Recovery is the ordinary path, because a new leader is just one to which every host has reconnected.

## Choices inside it

- **Only a host's own report makes it the owner.** The first design also took the source's result `COMPLETED` as proof. But then "the owner does not list the VM" means nothing, since the destination's report travels on another stream and may be behind. With the stricter rule, absence in a later message of the same host is conclusive. A destination that stays silent is asked with `RevokeGrants`, whose answer is binding either way.
- **No list of hosts that might run the VM.** An attempt closes only when both sides are settled, and a cold start waits for that, so the list would always be empty but for confirmed-down hosts. The cost: a dead source blocks its VM's next migration until confirm-down. It blocks the destination's reboot anyway, through the unacknowledged outcome.
- **Two writes per migration.** The new owner, the result and the hold are changed in memory and written when the attempt closes. The result is acknowledged only after that write, so the hosts repeat all three to a new leader.
- **A drain is a wave.** A VM enters its wave's ready queue when nothing of its own stops it. Limits that VMs share are applied in one place, `startReadyAttempts`, which is where caps per source, budgets and anti-affinity belong.

## Wrong guesses

- "Once `StartCopy` is sent, every lower grant is superseded." After a restore of etcd the start's grant can jump above that of a healthy VM on a disconnected host, and the controller would have killed it. Now a start supersedes only the hosts that it named as confirmed down.
- "A copy that returns is adopted unless a later one has run." A test showed a VM running again after `vm stop` had succeeded during a wrong confirm-down. A completed stop now records a grant number too.
- "Nodes are missing only at the start of a term." Killing a follower made `disk create` fail with too few store nodes while they reconnected. Placement calls now also wait after a gateway fails.
- Two of the first 600 fault seeds hung in pre-copy. The simulator had dropped Ready without breaking the stream, which TCP cannot do. The simulator was fixed. The controller still has no timeout of its own for an attempt that a connected source keeps open.

## Can the tests fail?

Each of these edits to the core fails at least one test: not asking the destination before abandoning an attempt, completing before the hold, skipping the binding answers, ignoring unacknowledged peers, replacing a member without two voters, not saving an attempt, and deleting orphans. Completing before the hold was caught only by accident, through a missing hold time, so it got a test of its own. Skipping the binding answers is caught by one test only, since the simulated hosts refuse most such starts themselves. 3,000 fault seeds pass.
