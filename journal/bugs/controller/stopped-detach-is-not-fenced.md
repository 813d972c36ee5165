# After a false `host confirm-down`, a disk left a stopped VM without a fence

**Found by** a model, by reading, beside [cold-start-does-not-fence-detaching-disk](cold-start-does-not-fence-detaching-disk.md). After that confirmation, `vm stop` and `vm detach` freed the disk, and the old copy could write to it beside the VM's next boot.

**Cause.** Only the holder of a grant sets a fence, and a stop mark is none.

**Fix.** If the VM may have an unfenced copy, the disk stays attached as detaching until a store node's task has fenced it (`diskfence.go`). That state is in the record, so a new leader repeats the task. A VM that is only lost gets no such fence, since its host may return and keep it.

**Rejected.** Refusing the detachment would make every true confirmation need a boot and a stop. A fence in the background would also cover `vm delete`, but its grant would refuse the `vm create --attach` that usually follows. The disks of a deleted VM are still fenced by their next user, before that reads them.

**Cost.** Such a detachment takes one grant number and needs the disk's quorum, or `disk recover`. It applies once every store node has the feature `fence-tasks`.

**Tests.** `TestStoreNodeFencesADiskThatLeavesAfterAConfirmation`, `TestDiskThatLeavesAfterAFalseConfirmationIsFenced` and `TestPendingDetachmentIsFencedOnceItsVMIsStoppedAndItsDiskHasAQuorum`.
