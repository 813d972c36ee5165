# After a false `host confirm-down`, a disk leaves a stopped VM without a fence

**Found by** a model, by reading, beside [cold-start-does-not-fence-detaching-disk](cold-start-does-not-fence-detaching-disk.md). After that confirmation, `vm stop` and `vm detach` free the disk. The old copy can write to it until the copy touches a fenced disk, its host reconnects, or the disk's next user fences it.

**Not fixed.** Only the holder of a grant sets a fence, and a stop mark is none. Refusing the detachment would make every true confirmation need a boot and a stop before it. A store node's task could fence the disk, as it does for a snapshot; that was not built.

**Test.** `TestDiskThatLeavesAfterAFalseConfirmationIsFenced` is expected to fail, as `stopped-detach-is-not-fenced`.
