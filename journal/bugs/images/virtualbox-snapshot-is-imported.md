# A differencing VMDK was imported without its parent

**Found by** a tester (a model) of the clients, who edited a descriptor into VirtualBox's form. VirtualBox itself was not run. The import succeeded, with zeros for the parent's data.

**Cause.** The import, like QEMU, recognized a parent only by `parentFileNameHint`.

**Fix.** It also refuses a `ddb.uuid.parent` other than the null UUID.

**Test.** `TestVMDKWithAParentUUIDIsRefused`.
