# The disks' fences decide whether a saved image is current

An image was current while `saved_grant_number` equalled `last_grant_number`. Six bugs lost an image because a grant was taken and never used, or because its report came late. The two obvious fixes, ignoring `NeedsManualStart` and reporting after a reboot, would each have run old memory on newer disks.

| Option | Result |
|---|---|
| Prove each later grant unused, in order | Not built. One lost reply breaks the chain for good, a late report finds it broken, and restored records have no proofs for the grants that they lack. |
| Only compare the fences with the grant of the image | The first design. But the agent fences the disks of a libvirt VM as soon as it may run, before QEMU exists, so most failed starts would still outdate the image. |
| Compare the fences, and let a failed start carry the image's id | Chosen. |

Nobody writes under a cold start's or an operator's grant before a quorum has its fence. So before each start and each snapshot of an inactive domain, the leader surveys its disks. The image is current if:

- No fence is above the grant of the last copy that ended with that image, except that of a snapshot.
- A snapshot hides earlier fences, so it counts only if this check preceded it, or if no grant lies between it and one that did. Its grant names the image that passed the check, so [restored records need not have it](../bugs/libvirt/restored-records-lack-snapshots-of-saved-domain.md).
- No import or export is open, and every host with a later grant has reported its end or was connected throughout the survey.

The answer to an accepted start names the current image. The copy keeps that id until its first lease, so the end of a failed restore or boot moves the image to its own grant. A leader of 0.4.0 understands that report too.

Reports need no order and no trust in the records, so a host can repeat them after a reboot or a restore. An image that 0.4.0 has refused after a start that never fenced becomes restorable.

The check is conservative in three cases: a power loss between the load of a restore and its report, a host that was confirmed down with a later grant, and records that lack snapshots of release 0.4.0. Two generations of records that gave one number to different snapshots could hide a write; that needs a snapshot whose grant reached no replica.

`model/savedimage.pml` checks the rule. `TestSavedImagesUnderRandomFaults` checks the core in both directions.

Its first 20,000 seeds found two mistakes that 3,000 and the model had not. The numbers of the saved copy's failed attempts counted as checked, but one that reached no replica was issued again after a restore, for an import whose fence a snapshot then hid. And a boot did not wait for the check while the VM's record was stale, so its failure lost the image. The check needs no more than the boot does, and no longer asks about staleness.
