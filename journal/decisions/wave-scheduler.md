# A wave is a drain with a policy

## Problem

A patch wave adds host admission, a patch step, caps and budgets to what a drain does. It must survive the loss of every controller, and it must never let a host reboot with a guest on it.

The options below were decided by reasoning unless they have numbers.

## One scheduler

A separate wave controller that issues one drain per host would have had no place for a cap that spans hosts, and a second recovery path. Instead a wave's VMs enter the drain's ready queue, and `startReadyAttempts` applies every shared limit. A VM that a limit stops waits on the list of that host, group or destination, so a blocked VM costs nothing until the limit changes. Each host has one small record per wave. Timeouts are kept only in memory, so a failover can lengthen one but never shorten it.

A plain drain interleaves its hosts. A wave finishes them in order under its cap per source, because only an empty host can be patched.

## Where the hook runs

- **On the leader** it would survive the operator's terminal, but any API caller could then run a program on a machine that has the grant key.
- **In the command, from a list of safe hosts**, two commands, or one with a stale list, could reboot a host that was already back in service.
- **In the command, after a claim** was built. The claim is committed before it is answered, is repeatable by its request id, and is given once. It failed twice in use: Ctrl-C killed hooks in mid-patch, and a closed terminal left a hook running that nothing recorded, which later rebooted a host with VMs.
- **In a detached runner** is what exists now. One process per command, in its own session, claims, runs and reports; the command only holds its standard input open. A supervisor per hook would have been 2,000 processes with a TLS connection each. Output goes to an unlinked file, because a pipe kills the hook when its reader dies. The open claim is on the host's record and outlasts the wave.

The health check requires a new boot id by default. A hook that ends with `reboot` returns before the host goes down, and a check on the connection alone would have put VMs on it just in time for that.

The reboot must follow the claim, not the hook's exit. Requiring it after the exit would fail every hook that reboots the host and waits for it, which the documentation recommends. So a reboot of the host's own during the hook is covered only by the health period.

## Looking ahead

A plan that passed could still fail: it batched hosts and chose the emptiest destination, while the wave chose the least loaded one at each attempt. Sharing the code is not enough, since a real wave's order depends on timing.

- **Follow the plan's moves.** One late host would block every move onto it, and any new VM would need a new plan. Not built.
- **The banker's algorithm**, a whole simulation per admission, is 45,000 placements times 3,000. Not built.
- **An invariant**, built: an empty host can take all the VMs of a host no larger, groups included. So once a pool's largest host is emptied, the rest follow, and the check is one comparison. Only the steps before that need a search, bounded at 500 evacuations.

1,000 of 1,000 random waves with a passing plan finished (of 1,209 fleets). The plan rejected 8 of 2,820 possible small waves. Hosts that stay cordoned are outside the invariant, so they go last.

## A stuck host

The first design did not count a stuck host against `--max-hosts`. That makes the operator's one safety limit soft, and with no spare capacity it cordons host after host. A stuck host now fails, which frees its slot and is bounded by the failure budget. Disconnected hosts are admitted last, so they wait out their timeouts together.

## Wrong guesses

- "A freed destination slot always comes with freed memory, which wakes the waiting VMs." The freed memory is on a cordoned source, which wakes nobody. Any freed slot now does.
- "Cancelling an overdue attempt frees its slot." One that has passed its pause cannot be cancelled, so the timeout now frees the slot by itself.
- "The latest wave's patched hosts can stay preferred." After a finished wave over one host, every `vm start` went to that host while three were empty. The preference now ends with the wave unless the operator named a rollout.

## Not built

- Lending an idle slot's bandwidth. It needs a command that changes the rate of an open attempt.
