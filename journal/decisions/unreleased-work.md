# The unreleased work in 047c572

Commit 047c572 has about 26,000 added lines that were never released. The next commit restores the tree of 1396873.

| Part | Figures, mostly of single runs or from a busy machine |
|---|---|
| Memory over several connections, huge pages, QEMU's multifd, paced pre-copy | Stand-in 8.0 to 8.6 GiB/s; QEMU 2.9 to 4.1 GiB/s |
| Striped disks, cells, rebalancing, an index on disk | Leader 7.6 GiB and failover 5.6 s at 40,000 simulated hosts; 0.69 GiB of memory per TiB; 245,000 writes and 508,000 reads a second |
| An audit log, a Python example, a new layout of the documents | |

**Why it is not in the tree.** It is features and speed, and this release only fixes bugs. It was also not sound. The echo scenario had 2, 72 and 83 of 200 migrations with a request over 200 ms, against the release's 4 and 3. The paced pause p99 was 1.65 to 2.07 ms against 1.29 to 1.50. Its one run of the full fleet halted, the audit's stage `paced-pause` failed, and CI failed on [a bug of the release](../bugs/agent/retry-inside-pause.md). Its formats have no number, and no release reads them.

**Bugs of the release that it had found** have their own files here: the nodes that a new leader counted as absent, the host that was safe before its VMMs had exited, the pause of 5 s after an agent's restart, TCG's stale pages, [the power-off that showed as lost](../bugs/agent/power-off-without-an-agent.md), [etcd's quota](../bugs/controller/embedded-etcd-nospace.md), and [a test whose fault came late](../measurements/loosened-checks.md).
