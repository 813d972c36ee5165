# The benchmark across machines

## Problem

One run must span machines that can lose power and get the same command started again, with no general
remote-command channel, and with no data of an earlier run mistaken for this one's.

## Options

- *Each machine starts its nodes at once, in a fixed directory.* After a failed run, the next one finds
  the old etcd and segments and cannot tell that from a restart after a power loss.
- *Machine 0 names the run* (chosen). A machine starts its nodes on the first status call, in a directory
  named after the run id. A restart finds its data, and a new run never does. The cost: a machine that
  restarts while cut off from machine 0 stays down until the partition heals.

Machine 0 itself could have been declared exempt from faults. A checkpoint of about a hundred bytes (run
id, wave start, finished rounds) was enough to let it continue, because everything else is either
idempotent or already kept by the controllers and in the history. The injector's log is not in the
checkpoint, so this works only where exemptions are unknown anyway.

Histories are sent once, after the nodes have stopped. Streaming them during the run would survive the
loss of a machine's disk, but would put tens of megabytes per second on the links under measurement.
