# A save with the persistent XML cannot be restored (open)

**Found by** a model tester of the libvirt fixes, from an earlier tester's lead; 0.4.0 has it too. `virsh save --xml` succeeded, and the restore was refused for lack of an id. The disks are intact.

**Cause.** The id is in the live XML's metadata. libvirt calls no hook at a save, and its check of the replacement ignores metadata.

**Considered, not built.** Accepting an image without an id would leave only the rings' check, which has known gaps, and would trade a refusal for old memory on newer disks. Printing the id invites the same.

**Test.** `TestASaveWithThePersistentXML`, an expected failure.
