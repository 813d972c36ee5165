# A test of the fixes to the agent, exports and revocations

A model tester that wrote none of the fixes ran the real daemons as processes on 4 CPUs. It found six regressions, which are in `bugs/`:
`linked-export-is-unrestorable`, `repeated-export-breaks-later-overlays`, `mime-user-data-with-envelope-is-refused`,
`reload-behind-short-link-hangs-disks`, `narrowed-anchor-undoes-revocation` and `backup-refusal-claims-lost-writes`.
It also showed `revoked-operator-confirms-rolled-back-records`, which is open.

**What held.**

- The scripts of the 23 bugs of the tools and of 6 of the agent, and those of three races five times each.
- 89 random exports by both releases, with trims, growth, links, colons in names, killed exports and killed store nodes. `disk restore` and `qemu-img` matched a model of the guest's writes.
- A reload from 0.4.0 under Linux guests with NICs, with moves to and from a 0.4.0 host, and a reload and a forced stop beside a frozen QEMU.
- 213 migrations of stand-ins in a mixed cluster, with 42 reloads, kills and freezes. No VM was lost, and `drainless check` found no violation.
- Revocations by serial number beside 0.4.0 nodes, through an upgrade, a restore, a second CA and two intermediates. A revoked operator got no confirmation code from three restored controllers.

**Changed tests.** The simulation's logger ignores only the injected error, its VMM only gains faults, and the replacement test only gains cases.
The rolling upgrade now starts from 0.4.0, the only release that the documents allow, with the same assertions.

**Not tried.**

- The confirmation's fixed wait of 1.5 s on a slow link, since the kernel had no `netem`.
- A reload that names the runtime directory by a bind mount too long for sockets, which by reading hangs the disks.
- A `Resume` that fails for good in a live VMM, which by reading logs ten lines a second until a forced stop.
- Full file systems beyond the one script, and libvirt.

**Later.** [The slow link](../bugs/security/revoked-operator-confirms-restore.md) and [the bind mount](../bugs/agent/reload-by-long-bind-mount-hangs-disks.md) are fixed. A `Resume` that keeps failing now logs once a minute, which has no test. `TestRandomExportChainsRestoreTheirSnapshots` fills file systems.
