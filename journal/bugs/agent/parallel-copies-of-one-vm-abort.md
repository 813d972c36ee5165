# A copy of one disk aborted the copy of another disk of its VM

**Found by** a tester (a model) of the operator's tools. An export of one disk made the import of its sibling fail halfway.

**Cause.** The disks of a VM share their grant numbers, and any higher number counted as a takeover.

**Fix.** A copy is compared with its own disk's operator grant. A grant for the VM ends those of all its disks.

**Test.** `TestCopiesOfTheDisksOfOneVMAreIndependent`.
