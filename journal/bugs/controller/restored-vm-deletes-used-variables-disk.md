# The deletion of a restored UEFI VM deleted a disk that another VM used

**Found by** `TestRandomCallsAndRestores`, in 1 of 7,000 seeds. Under an earlier backup, the VM's disk of variables was adopted as an ordinary disk and given to another VM. After the restore of a later backup, the advised `vm delete` deleted it under that guest.

**Cause.** A disk of variables was deleted without a survey's permit, since no other VM could have it.

**Fix.** It needs that permit. If another VM may use it, it stays under an ordinary name. The first version queued the disks' other users before it waited for the permit, and the VM could be one of them: the leader looped in 2 of 20,000 seeds, 101632 and 119835.

**Test.** `TestDeletionOfARestoredVMKeepsAVariablesDiskThatAnotherUses`.
