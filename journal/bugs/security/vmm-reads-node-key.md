# A confined VMM could read its agent's key

**Found by** a tester (a model) of the guards. With credentials below `/opt`, it read the key after the directory was replaced, or through a symbolic link's target.

**Cause.** The directory was hidden by a mount, which the kernel detaches when the directory is removed.

**Fix.** A shared directory that contains the credentials is shared entry by entry, without them and without private directories beside them. The directory of the key's target is hidden too. Refusing such a layout would have stopped agents at their upgrade.

**Test.** `TestDirectoryAboveAHiddenOneIsNotShared`.
