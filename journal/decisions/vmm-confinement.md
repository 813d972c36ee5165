# Confining a VMM

**Problem.** Every VMM had the agent's user. A program in QEMU's place read `node.key`, and another guest's memory through `/proc`. The agent has no root, so it cannot give each VM a user.

## Options

| Option | Result |
|---|---|
| A user per VM, or a systemd unit per VM | Needs `CAP_SETUID`, a setuid helper or polkit, and a second mechanism for `cluster up`. Not built. |
| Landlock | Needs no namespace. But it restricts signals only from ABI 6 and connections to socket files only from ABI 9, and never `chmod`. The test machine has ABI 11, so the tests would have passed while hosts with Linux 6.1 stayed open. Not built. |
| bubblewrap | The same namespaces, as a further package on each host and for the demo. Not built. |
| Hiding only the keys and the runtime directory | Keeps every wrapper working, but under `cluster up` the same user owns the CA and the store nodes' logs. Not built. |
| Namespaces, with a list of what is visible | Chosen. |

It costs a second `exec` of the agent's binary and about 20 mounts, all before Ready. The agent's binary starts in 12 ms. From the request to the exit of `/bin/true`, in 100 alternating runs each at a load of 89 on 32 CPUs:

| | Minimum | Median | p99 |
|---|---|---|---|
| Setup process only | 6.6 ms | 9.0 ms | 17 ms |
| With namespaces, mounts and filter | 11.9 ms | 16.9 ms | 28 ms |

## What the namespaces alone left open

- **The VM's own directory** has the agent's files. A VMM that could write there could replace one with a link to a record. It is read-only, which still allows sockets and FIFOs. It is the directory that is mounted, because each new agent recreates the sockets.
- **Inherited descriptors** stay on the host's mounts, so `/proc/self/fd` reopens a shared kernel image for writing. The setup process moves them to read-only mounts, and the filter denies `chmod`.
- **A lock** identified QEMU, and an escaped one could release it to seem dead. A wrapper that hung never took it. The setup process now records its pid and start time before the VMM runs.

## What failed

The systemd test's machine covers `/proc/sys`, and the kernel then refuses a new procfs. Mounting the host's instead would show every VM's command line, so the test's machine got an uncovered one, as a real host has. Containers need `--unconfined-vmms`.

Each probe first runs unconfined, where every access must succeed. That control run connected to the stand-in's control socket, which displaced the agent, so the probe now tries only the disk's socket.
