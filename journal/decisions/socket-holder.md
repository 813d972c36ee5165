# One socket holder for each libvirt domain

## Problem

libvirt can stop and save a domain at any time, and asks nobody. [QEMU 11.1 crashes](../bugs/qemu/save-without-agent.md) if a disk is then disconnected. Release 0.4.0 started a process at each stop that held the connections, and exited at any message. Testers lost guests in four ways: the agent was down at the stop, the stop was in a migration, the connection was inert and so had messages, or QEMU waited for a frozen agent while libvirtd restarted.

## Options

| Option | Result |
|---|---|
| Refuse QEMU 11.1 | It is the newest version that Debian packages, and the loss under a frozen agent affects every version. |
| A proxy between QEMU and the agent | Not built. QEMU would never see a disconnect, but each message of a pause would cross one more process, whose own crash would disconnect every disk. |
| The lease server serves the disks while the agent is down | Not built. It hears only of stops, and one process would have every domain's connections. |
| A holder that continues a dead agent's connection | Not for running guests. The agent may have read a request and not replied, and QEMU would wait forever. |
| Pass inert connections on at a reload | It covers neither a crash nor a restart. |
| **A holder for the domain's lifetime, which serves the inert connections** | Chosen. |

## Design

The holder starts at the hook `started`, because QEMU needs the real device's answers to create its own. It exits with QEMU. The agent replaces one that dies, and kills one that is silent for 3 s.

| Event | The holder |
|---|---|
| QEMU connects to the agent | Gets a duplicate. If the domain is paused, it gets the connection and serves it without a device. |
| The agent ends | Points the disks' links at its own sockets. It keeps the connections of a paused domain, and closes its duplicates otherwise, so QEMU reconnects to it within a second. A successor that has inherited a connection is unaffected, since nothing is shut down. |
| The domain resumes, or a new agent finds it running | Closes all that the agent does not serve. |
| libvirtd ends while a message is unread | Shuts the connections down. |

An inert connection offers no in-flight region. A guest that resets meanwhile therefore asks the next agent for one, which is how the agent learns of a reset.

## Cost

Each domain has one more process, with 3 threads and 2.5 MB of private memory. If the agent is down for more than a second, the disks of a running guest resume 1 s after its return, instead of 0 to 1 s.

## What is left

A save [still crashes QEMU 11.1](../bugs/libvirt/save-in-paused-reconnect.md) while the agent and the holder are both dead, so hosts now refuse that version by default as well.

A domain that is suspended at the upgrade keeps the holder of release 0.4.0 until it resumes. If QEMU had reconnected in that pause, a save still crashes it, as it did after any restart of that release's agent. Ending the old holder at the adoption would disconnect every suspended domain for a second instead.
