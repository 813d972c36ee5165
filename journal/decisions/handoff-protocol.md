# The handoff's messages and records

## Problem

Messages can be lost, repeated and reordered, either agent can crash at any instruction, and either host can lose its memory. At most one copy may run, and no state may pile up on a host.

## Decisions

**One machine per VM and host, not one per role.** The first plan had separate source and destination machines. A cold start, a binding answer and adoption all need to see both roles at once (a host can be the released source of one attempt while it owes an outcome for an earlier one), so the roles became methods on one record.

**Refused is not Aborted.** The first draft answered a bad Prepare with Aborted. Counterexample, found while writing the handler:

1. B takes the VM on Commit and runs it. Running is lost. B loses power.
2. A duplicate of Prepare reaches the new boot of B, which refuses it for its boot id.
3. A, still released, reads Aborted and resumes memory that is older than writes the guest has seen complete.

Aborted is now sent only for a copy that went from `loaded` to gone in this boot. Every other refusal is Refused, which a released source ignores. `TestRefusalOfARepeatedPrepareDoesNotResumeTheSource` holds the trace.

**A grant floor instead of a list of finished attempts.** An outcome is forgotten once it is acknowledged. Duplicates of Prepare, State and Commit could then run an old attempt again. Creating a copy raises a per-VM floor, which costs one integer, and a binding answer is the same integer raised by the controller.

**The source keeps no outcome.** Keeping Abort until the destination acknowledged it was considered. It makes a host unsafe to reboot whenever one of its attempts was refused by a dead destination. Instead a loaded destination repeats Loaded, and any source without that attempt open answers Abort. That is safe from a rebooted source too, because Abort never starts anything.

**A rollback saves nothing before it resumes.** A restarted agent rolls back every attempt that is open in state `running`, so the decision is already implied by the record.

**A paused copy is forgotten first and destroyed afterwards; a running copy the other way round.** Nothing resumes a copy without a record, so the source's result need not wait for process teardown. A running guest would go on executing, so its record keeps naming it, and blocks binding answers, until it is dead.

**A repeated message takes a new connection.** After a partition the attempt's TCP connection can sit in retransmission backoff for longer than the partition lasted.

**The runtime directory must be tmpfs.** On a disk, an unsynced record could survive a power loss in an older version together with the boot id: `loaded` instead of `running`, from which the host would answer Aborted. The agent refuses any other file system.

**A cold start registers again for each list of cleared hosts.** The first version registered once and compared later lists with that result. spin found a dual run: cold start 2 registers on C and learns of A; a newer leader, or a restored etcd, moves the VM from A to B under grant 3; A, now empty, gives a binding answer for grant 2; C boots beside B. A registration that begins after the list has arrived fails against grant 3.
