# A restored record's disk list is a guess

**Problem.** Since 0.4.0 a disk can move between VMs, and the reconciliation after a restore still trusted each record's list. Testers found eight bugs, five of which lost a guest or a disk. Restores had been repaired case by case for three releases, so this fix began with a generator.

**Rules.** [The controller's page](../../docs/internals/controller.md#adoption) lists them. One verifier, `verifyDisks`, replaces the three of unknown VMs, other disks and UEFI variables.

## The first disk

Some disk must know every host of a VM, including hosts that the backup lacks.

| Option | Result |
|---|---|
| Leave a mark on a first disk that is replaced, and then wait for all hosts | Rejected. A host that has joined since the backup is in no list. |
| Give the VM a new id at that detachment | Rejected. The restored record then boots beside its successor under the same name. It is safe only with new MAC addresses, and `vm detach` must not change those silently. |
| Refuse, and name `vm delete` and `vm create --attach` | Chosen. The operator then knows that it is another VM. It also fixes the boot order of a replaced disk. |

## What failed

- Allowing a disk whose recorded number equals the copy's grant would adopt the copy of a deleted VM. Only the confirmed owner may show such a disk.
- A second disk's fence superseded grants above the VM's counter. If that disk then left, the next boot would be superseded at once, so the fence raises the counter too.
- Waiting with a detachment until the copy holds all disks would block a guest that starts no driver. It applies only to a VM that has had a copy whose end was presumed.

## The generator

`TestRandomCallsAndRestores` has a case for each mutating method, and another test fails if one is missing. Calls overlap, and are polled only when notified. It takes backups at any step, restores one or two of them in any order, delays hosts and store nodes, and confirms hosts down, sometimes wrongly. It asserts that no running guest's disk is fenced or deleted, that no guest is killed without an order or runs twice, that snapshots have their size, that the records converge to the copies, and that no call waits at the end.

It does not lose a store node's data, so `RecoverDisk` only plans, and `ConfirmStoreEmpty` and `AbandonStore` meet healthy nodes. It has no libvirt VMs.

These runs used new seeds, each on the code of its time. A seed takes about 0.13 s of CPU time.

| First seed | Seeds | Code | Failures |
|---|---|---|---|
| 1,000,000 | 7,000 | c6eaa330 | Two, both of the harness. The simulated store forgot a dropped replica's version, and the final check allowed no VM that an unresolvable migration had paused. |
| 1,007,000 | 10,000 | ad7fd9cc | None |
| 2,000,000 | 3,000 | 00dfc4a4 | None |
| 3,000,000 | 8,000 | fa522434 | One: [a restored attempt blocked a stop](../bugs/controller/restored-attempt-blocks-stop.md) |
| 4,000,000 | 6,500 | The fix of that | None |
| 4,100,000 | 20,000 | 283422e4 to 7d9862e3, with the narrower final remedy | Two, also on the first of those commits: [a fenced owner, and a wait that was no poll](../bugs/controller/fenced-owner-blocks-adoption.md). Both pass since. |
