# An external etcd's own restore killed a running VM

**Found by** a tester (a model) that followed earlier leads. After `etcdutl snapshot restore`, a deleted VM booted on the disk of a running one.

**Cause.** That of [a controller's snapshot](controller-snapshot-kills-running-vm.md): the records had no marks.

**Fix.** The same survey in every term.

**Test.** The `unmarked` case of `TestDeletedVMDoesNotTakeItsDiskFromItsSuccessor`.
