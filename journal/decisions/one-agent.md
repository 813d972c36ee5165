# One agent for the daemon and the simulation

## Problem

The simulation ran the handoff's state machine inside its own 540-line copy of the agent. That copy resumed a guest and
started its disk in one atomic step, so it needed no check against a second resume, and the real check could be deleted
with every test passing. The real agent kept an instance's lifecycle in four atomic booleans, three mutexes and a channel.

## Options

**Callbacks everywhere.** Pre-copy and the drivers' commands are sequential, and would have become state machines only for
the simulation's sake. Not built.

**The real goroutines under `testing/synctest`.** It gives a virtual clock, but the runtime still chooses the order of
goroutines, so a seed would not replay. Not built.

**Callbacks for state, coroutines for what blocks.** Chosen. An instance's fields belong to callbacks. Blocking work waits
only through `task.Scheduler`, which the simulation implements with `iter.Pull`. The pause keeps its shortcut of running
the next step on the current goroutine.

The connections stay simulated, because the simulated network also reorders and duplicates messages within an attempt, which
one TCP stream cannot.

## Results

200,000 handoffs took 0.82 ms of CPU time each, against the 0.83 ms published before. Each half of the check is now a mutation that fails
within the test's 500 seeds: `resume-after-step` needs a guest that steps before its disks start, and `resume-after-fence`
QEMU's order.

## What went with it

At a barrier, agents staggered their pauses over 65 ms, stopped their garbage collector and took priority 900 ms early.
The stand-in's pause also ended before its disks started, and that start could wait 300 ms. All of it flattered the
benchmark and is deleted.
