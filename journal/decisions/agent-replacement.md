# Replacing an agent

## Problem

A package's installation restarted the agent. Every QEMU then reconnected, and the new agent stopped and continued it, which stalled
requests for 159 to 315 ms. The roofline of a replacement is one device restart: a fence and a replay, so one store round trip.

## Who starts the new process

| Option | Judgment |
|---|---|
| `exec` in place, with the sockets inherited | The pid stays, but the unmapping of all guests, the start of Go and the TLS handshakes are inside the stall, and bad settings end the agent. Not built. |
| A permanent supervisor that holds the sockets | It could not be replaced itself, and its SIGKILL is the crash that the unit sees. Not built. |
| The old agent forks the new one | A fork stalls its disks, and changed limits of the unit would not apply. Not built. |
| **Anyone starts it, and it connects to the old one** | Chosen. `ExecReload` gives it the current unit, and a test cluster keeps it as its child. |

The old agent sends `MAINPID` before the lock. In the other order, its death in between leaves an agent that systemd does not know, and a unit that
fails on the lock for ever. The process of `--detach` never reaps its child, or systemd would miss that one's early death.

## How the old process stops

The new one must not act while the old one can. Its exit is no usable signal, because the kernel unmaps the guests before it closes any descriptor.
Stopping it with SIGSTOP leaves the lock and the sockets with a frozen process if the new one dies. So the old one takes every VM's mutex, parks the
back ends, closes the attachments, sends the lock and exits. Only the disks start before that exit. VMMs, listeners and the controller wait for it.

A VM in a handoff passes no connection, and is adopted as after a crash. So no new state of the handoff protocol exists.

## Figures

The longest request that fio saw in any of 15 TCG guests, with 120 requests a second each, on 8 cores of a machine whose other cores were overloaded. Times are in ms, three runs each.

| Step | No action | Replacement | SIGKILL |
|---|---|---|---|
| The handover, with the test build of the daemons | 9, 8, 36 | 34, 25, 27 | 167, 121, 119 |
| QEMU reconnects every 10 ms instead of 50, the descriptor table grows before the `exec`, and the production build | 6, 5, 5 | 32, 37, 24 | 78, 71, 90 |
| Two copies are probed at once, a collection precedes Ready, and the monitor commands wait for 100 ms | 7, 6, 17 | 17, 24, 25 | |

The changes within one row were not measured separately, except the descriptor table: a start took 28 ms instead of 44. The last row has disks of 4 TiB.
From the first passed socket to the last started device, the new agent takes 5 to 8 ms for 30 disks.

The first harness signalled fio and polled for its output inside each guest. With one vCPU that alone gave maxima of 85 to 111 ms without any replacement.
At 500 requests a second, 15 TCG guests saturate 8 cores, and the same control gave 44 to 141 ms.

## Left to do

- The descriptors of the network probes and of a libvirt hook are not passed, so those restart as after a crash.
- QEMU's flash drive reconnects. Only a write of a UEFI variable notices that.
