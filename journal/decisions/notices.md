# Notices before a move

## Problem

A database wants to hand over its primary before its VM is paused. The patch hook runs only after the host is empty.

## Options

| Option | Result |
|---|---|
| The controller or the agent runs a program | Neither runs an operator's commands today, and the agent would need the database's credentials. |
| Announce all VMs of a host when it is cordoned | Two replicas on two draining hosts would hand their primary to each other. |
| Announce one VM when it has a destination and its group's budget | Chosen. The notice holds that budget. |
| Store each notice | A write for each VM, to spare a repetition after a failover. Not built, so hooks must be idempotent. |

The period starts when a runner reports the notice, not when the leader hands it out, so a lost reply shortens nothing. Without a runner
the VM stays, since a move without its notice is what the operator wanted to avoid.

The first version checked each open notice every second. That offered the VM to its wave again each time, and a host without a runner then never
reached its stall timeout. Only the move that proves a one-stage wave still needs that timer.

## Cost

The lead time is a minimum, since the VM can still wait for a slot. A group moves one VM in each period. A hook's failure is only printed.
