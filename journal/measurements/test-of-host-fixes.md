# A test of the fixes to hosts: launchers, confirmations, late mounts and record rebuilds

A model tester ran real processes with stand-in guests, on a busy machine.

**Found and fixed.** [The rebuild of a record that is no file](../bugs/agent/full-directory-blocks-record-rebuild.md), three ways to confirm a host down beside its guests ([a second address](../bugs/waves/second-address-hides-guests.md), [a group signal](../bugs/waves/group-signal-ends-launcher.md), [an agent's death during the check](../bugs/waves/agent-dies-during-confirmation.md)), [a false outage of new disks](../bugs/controller/new-disk-reports-no-quorum.md), and in the simulation [a repeated cut](../bugs/store/repeated-cut-deletes-snapshot.md).

**Held.**

- After an upgrade from 0.4.0, two reloads and two restarts, each launcher ended with its last guest, and used 1.5 MB of private memory until then.
- `cluster down`, also of a cluster of 0.4.0, and a kill of the supervisor left no process or port.
- Hosts without guests were confirmed down beside other hosts' launchers, also on one port of different addresses, with IPv4 and IPv6.
- `make test-systemd` passed.
- Daemons waited for a late `vmm-path`, survived SIGHUP, and ended at SIGTERM while they waited. A reload and `--dry-run` failed at once.

**Limits seen.** After a reload that changes the `listen` port, the earlier guests are not noticed, which the runbook says. With a settings file, a mistyped `--restore-from` waits with a warning too.

**Changed tests.** The confirmation tests of test/handoff, membership.txtar and `TestDamagedRecordIsRebuiltWithoutAFreeInode` are as strict as before. The expected failure for an isolated host now stops at the false confirmation, and no longer counts the VM's processes.

**Not tried.** Launchers of libvirt domains, a firewall that drops UDP, and the audit.

**Earlier bugs' scripts.** `restore-shared-grant-counter-hides-user` takes any successful `vm delete --delete-disks` for a loss. The running VM's record now has that disk, so only the other one is deleted, and a copy that checks the disk and its guest passes. `cold-start-does-not-fence-detaching-disk` passes once the host is cut off from all store nodes. `k25-sigcont-before-kill` timed out in its setup, and was not traced.

**Lead.** Once, at a load above 100 and with an external etcd, `vm create --attach` after `vm delete --force` was still starting after 40 s. A rerun passed, and so did 198 rounds with the embedded etcd.
