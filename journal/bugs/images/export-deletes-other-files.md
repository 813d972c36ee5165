# An export deleted a running export's file, and a user's copy of a partial one

**Found by** a tester (a model) of the [removal of killed writers' files](killed-export-leaves-temporary-file.md). Release 0.4.0 had neither fault.

**How it showed.** With two FUSE mounts of one directory, an export through the second deleted the hidden file of a paused export through the first, which then failed. An export also deleted `NAME.bak`, a user's copy of a killed export's hidden file.

**Cause.** An equal host name was taken as proof that a writer's lock is visible, and only the beginning of a file's name was compared.

**Fix.** The name's prefix also depends on the kernel's boot id and the directory's device, and only digits may follow it.

**Cost.** A file that was left before a reboot or under an earlier mount can stay, as in 0.4.0. Two machines that have no `/proc`, the same host name and device number, and no common locks can still fail each other's export. Its target is then unchanged.

**Tests.** `TestNamedFileOfAWriterOnAnotherDeviceIsKept` and `TestUsersCopyOfANamedFileIsKept`. No test changes the boot id.
