# Who uses a disk after a restore

## Problem

After a restore, a stop waited for every host of the inventory. A host that joined after the backup is not in it, and one that the backup
calls down may have returned. With its agent disconnected, `vm stop --force` and `disk delete` succeeded under a running guest.

## Options

| Option | Result |
|---|---|
| Fence the disk at each such stop | Dropped on paper: the guest loses its disk, and runs on if it is cut off from the store too |
| Survey every restored disk at once | Dropped on paper: up to 192 signed descriptions per disk, for 600,000 disks, on the leader's one thread |
| **Survey a disk at the first command that needs it** | Built. A VM whose host reports it running needs none |

A call that cannot wait in the core gets `Unavailable` during the survey, which clients already repeat. One quorum of one segment suffices,
because a grant is registered on a quorum of every segment before its first use.

## Imports

The same survey tells whether an import has completed, from the start count of an operator's fence. A flag in the replicas' metadata would
have needed its own quorum rule, and a flag in the grant a second grant at the end. The fence costs an import two more recoveries of a settled disk.
