# How the benchmark injects faults and judges them

## Problem

A scenario may aim several faults at one node at once, by time and by handoff phase, while the wave
reboots the same hosts. The report must say which attempts were exempt and which lost guests were
excused without taking the system's word for it.

## Overlapping faults

- *Each fault does and undoes its own action.* Rejected on paper: a `kill` of 500 ms that ends inside a
  reboot of 2 s starts the host early, and `crashes.yaml` has both on one host.
- *Skip a fault whose target is already down.* Rejected: `every: N` would stop meaning each Nth attempt,
  and a `wipe` during a `kill` would be lost.
- *Counters per node* (chosen). Every action is applied at once and is idempotent. The node starts when
  its down count returns to zero, and is frozen again if its freeze count is not zero. Link faults and
  latency are one declarative value per node, passed on its command line at each start, so there is no
  moment in which a restarted node serves without them. A frozen node cannot answer, so its settings wait
  for the thaw.

Idempotent actions also made the API between machines simple: any call may be repeated after a timeout.

## Exemptions

Only the injector's log is used. Two choices make it stricter or looser than it could be.

- The interval of a completed attempt ends when its guest resumes. Otherwise a `replay` fault would
  exempt a pause that was over before the fault began.
- Any two store nodes that are unreachable at once count as a lost quorum. Asking the controller for
  each disk's replicas would be exact, but it is the system's word and it changes during a rebuild. With
  many store nodes this exempts too much, so `pause_all_ms` is always reported.

## Lost guests

The first design followed each VM through the controller's list of attempts to find its host at the time
of a power-off. It was replaced before it ran: the guest's own last record gives the host and the time
without the controller. A loss is excused if a `power_off` was in force on that host between that record
and the cold start or, for a guest that ended paused, on the destination of its attempt. Reboots are in the
log but excuse nothing, because a guest that dies in one means that "safe to reboot" was wrong.

## Timed faults after the wave

Waiting for a timed fault that the wave has outrun would turn "never fired" into a valid run in which the
fault hit no handoff. The run is invalid instead, and the reason gives the wave's length.

## Wrong guesses

- "Every fault is undone, so the operator never needs `confirm-down`." A scenario with a `power_off` of an
  hour stalled at that host's round, because its VM could not start elsewhere. The operator now confirms
  a host down, but stops trying 5 s before the power returns, so that no late call can hit a later boot.
- "A rebooted host is back once the controller shows it connected." With the leader partitioned, a run
  had 2 of 3 non-exempt attempts refused because the grant named the host's previous boot. The wave now
  waits for a new boot id before it uncordons the host.
