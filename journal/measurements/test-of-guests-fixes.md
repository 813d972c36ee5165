# A test of the last fixes to UEFI guests, imports, exports and revocations

A model tester that wrote none of the fixes ran the real daemons as processes on 3 CPUs. It found three regressions, now fixed: two in
[the removal of partial files](../bugs/images/export-deletes-other-files.md), and the cost of [refusing a qcow2 file](../bugs/images/amended-qcow2-is-refused.md), whose bug is also only partly fixed.

**What held.**

- The scripts of the 23 bugs of the tools, before this tester's fixes.
- Signal 33, sent to every thread of QEMU 7.2, 10.0 and 11.1, sleeping or not. Each UEFI guest under TCG took about 25,000 through 12 kills of its agent and 4 migrations, and lost no variable. Each guest that verifies its memory under KVM took about 150,000 through 20 migrations.
- 12 absences of the agent for up to 16 s on each version, beside a writer of variables. No variable was lost.
- 4,470 imports of damaged or truncated copies of 447 amended qcow2 files. Each was refused or had the original contents.
- 120 exports without `/proc`, 8 at a time to one directory, and an export beside a paused one.
- `pki revoke` of used and unused certificates, with either release's command and cluster. A host rejoined with a key from `pki request --new-key`.
- A revoked operator's copies failed within 4 s with that cause, and kept the old file. Copies outlasted another certificate's revocation and frozen controllers.

**Changed tests.** The expected failure for a leaked cluster became a test of its refusal, so nothing showed that an amended file can still be refused. It is restored with such a file. The others only gain assertions or an argument.

**Not tried.** A real NFS server, a QEMU built with another C library, a UEFI guest under KVM, and an agent that is not root.

**Left as it is.** Without `O_TMPFILE`, a killed export of a snapshot leaves one empty hidden file for good.
