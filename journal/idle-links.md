# Idle links, and restarts

## Problem

A store node has up to 5,000 links, most of them idle at any instant. Each cost a ping, a reply and a timer goroutine every 400 ms: 1.2 cores for
19,000 links. After a restart they took 20 s or more to return, because each connection beyond 2,048 cancelled the oldest handshake.

## Options

| Option | Verdict |
|---|---|
| Ping every 2.4 s | Not built. 2,000 wake-ups a second are still about 0.1 cores. |
| Ping rarely, and nothing else | Not built. A host would notice a power-cycled node only at its next ping. |
| Close idle links | Not built. A restarted replica waits for its owners' positions, and a first request would wait for a handshake. |
| TCP keepalive every 2 s, a ping every 20 s, and one timer for all links | Chosen. The node's kernel answers, or resets after a reboot, without waking the process. |

A link counts its unanswered requests, and with any it pings as before. Inferring that from recent traffic would miss a reply that slow storage holds for seconds.
The cost is that a stopped process behind an idle link is found after 26 s, not 6. Only a prepared destination acts on the state of an idle link,
when it decides whether a pause may begin, so its links keep the fast pings.

The listener now closes a pending handshake only once it is 2 s old, and leaves further connections in the backlog. Idle bulk connections stay open, since
a replay must find them open. They double a link's cost, and `tools/linkbench` has none.

With 5,000 links a node uses 0.032 to 0.038 cores and 330 MiB, and has voted on every link 0.9 s after its start. At a load average of 66 that was 0.056 cores and 2.0 to 2.9 s.
The earlier code was not run with this tool, and the changes were not measured apart.

## An agent's restart

`extra/agent-restart.yaml`; the figure is the longest request in ms. Single runs, since no machine was idle for long.

| Step | Machine | Before | After |
|---|---|---|---|
| No signature checks at adoption, 64 segments per disk | Load average 65 | 329 | 311 |
| Stripes | Load average 80 | | 282, 275 |
| The production program, and every processor for the first second | Idle, with a busy hypervisor | | 154, 244, 191 |
| The descriptor table grows before the exec | Idle | 222 | 159 |
| All, three runs | Idle, with a quiet hypervisor | | 108, 104, 109 |
| No garbage collection below 64 MiB (not kept) | Both | 244, 191, 159 | 200, 241, 191 |

The signatures were a wrong guess at the main cause: VMs are adopted in parallel, so they cost CPU time more than delay. A profile under load has no dominant
part. In order, it has the old process's exit, two Go programs' initialization (`drainless` executes `drainless-host`), an RCU grace period for
the descriptor table, the records and mappings, and each disk's vhost-user setup. The stand-in, like QEMU from 9.2 on, also retries its socket only every 50 ms.
Getting well under 100 ms probably needs the new agent to start before the old one exits, and to inherit its sockets. That was not built.

## Records of departed VMs

A floor must outlast any delayed message, so it stays until the host reboots. Its entry is now overwritten when the VM returns, which bounds the table at 20 bytes
per VM of the fleet: 12 MB for 600,000, if one host saw them all.
