# Reporting the time without an agent

## Problem

The agent serves the disks, so a guest's requests wait while it is dead. Nothing showed that. After 12 s without an agent the VM counted as `running`, and the only alert, for a disconnected host, took 30 minutes. After a stall of 1 s the histogram had every write under 25 ms, because a request was timed from its intake by the current process. A frozen agent hid its stall in the same way.

## The VM's state

| Option | Result |
|---|---|
| Only shorten the alert for disconnected hosts | Every reboot of an empty host in a wave would page someone. |
| `stalled` | The controller cannot know that: with only the control link cut, the disks work. Waves also act on `stalled`. |
| `unknown` | It counts as lost, and tells an operator to start the VM. |
| A new state at the disconnection | Each failover of a controller would change 600,000 VMs twice. |
| **`unreachable` after 3 s** | Chosen. The scheduler already uses that delay. It is only shown, so no decision changes. One timer covers all hosts of a new term. |

The cost is that a program which waits for `running` with a host down now waits. Five assertions in `test/ownership` expected `running` there, and now expect the new state.

## The requests' ages

A virtio driver records no time, so the age of a request in a ring can only be bounded.

| Option | Result |
|---|---|
| Count from the new process's start | It misses the outage itself. |
| Count from the device's last request | An idle disk would report hours after a restart of 100 ms. |
| **A heartbeat in the runtime directory, every 100 ms** | Chosen. It also detects a frozen process, as a gap of 300 ms. |

Logged requests have exact times, in 8 bytes per ring entry behind the in-flight log. The same mechanism dates requests that a pause or a blocked intake leaves in a ring.

The figure is an upper bound: a request submitted late in an outage counts with all of it. After an agent of e5a5bb6, which has no heartbeat, it is a lower bound. The heartbeat costs an idle agent ten wake-ups a second.
