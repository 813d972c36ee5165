# Real-time priority for QEMU's pause

## Problem

The stand-in's process gets real-time priority for its pause, and QEMU got none, because a vCPU thread never yields. But QEMU's pause is the
work of its main, monitor and migration threads.

## Choice

Every thread but the vCPUs is raised. QEMU names its vCPU threads in its own pid namespace, so the agent matches them by `NSpid`, and raises
nothing unless it finds them all.

An idle Linux guest with 2 vCPUs on QEMU 11.1 under TCG, all real processes on a shared 32-core machine, 20 migrations a cell in alternating
pairs. The agents had priority in both. Reported pause in ms, as median / maximum:

| | Without | With |
|---|---|---|
| Load average 50 | 12.1 / 16.7 | 11.3 / 17.7 |
| On 4 CPUs with 6 spinning processes, load average 130 | 26.1 / 77.2 | 19.6 / 29.5 |

The first row's difference is noise. In the second, the time before `STOP` had a median of 6.1 ms over both columns. It is not covered:
QEMU chooses when to stop, and raising the migration thread earlier would run all of pre-copy at real-time priority.

The stand-in's other two measures do not carry over. It announces its pause ahead, which needs that same choice. It suspends the disks
while the vCPUs stop, whereas QEMU's whole stop takes 1.6 ms in the first row.
