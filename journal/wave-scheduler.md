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
- **In the command, after a claim** was built. The claim is committed before it is answered, is repeatable by its request id, and is given once. The cost is that a host whose hook was interrupted waits for an operator or its timeout.

The health check requires a new boot id by default. A hook that ends with `reboot` returns before the host goes down, and a check on the connection alone would have put VMs on it just in time for that.

## A stuck host

The first design did not count a stuck host against `--max-hosts`. That makes the operator's one safety limit soft, and with no spare capacity it cordons host after host. A stuck host now fails, which frees its slot and is bounded by the failure budget. Disconnected hosts are admitted last, so they wait out their timeouts together.

## Wrong guesses

- "A freed destination slot always comes with freed memory, which wakes the waiting VMs." The freed memory is on a cordoned source, which wakes nobody. Any freed slot now does.
- "Cancelling an overdue attempt frees its slot." One that has passed its pause cannot be cancelled, so the timeout now frees the slot by itself.
- "The latest wave's patched hosts can stay preferred." After a finished wave over one host, every `vm start` went to that host while three were empty. The preference now ends with the wave unless the operator named a rollout.

## Not built

- Lending an idle slot's bandwidth. It needs a command that changes the rate of an open attempt.
