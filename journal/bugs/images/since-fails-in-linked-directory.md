# `--since ../FILE` failed in a linked working directory

**Found by** a model tester of disks. It looked beside the link.

**Cause.** `filepath.Abs` and `filepath.Dir` remove `..` before links are resolved. The temporary file's directory had the same fault.

**Fix.** Neither path is cleaned before `EvalSymlinks`.

**Cost.** None.

**Test.** `TestBaseIsFoundFromALinkedWorkingDirectory`.
