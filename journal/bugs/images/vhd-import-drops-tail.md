# An import dropped the end of an intact VHD

**Found by** a tester (a model) of the operator's tools. A VHD with Azure's or VirtualBox's footer lost up to one cylinder, with its backup GPT, and the command exited with 0.

**Cause.** QEMU before 10.0 takes the size of most VHDs from their geometry, which is rounded down.

**Fix.** Every VHD is opened with `force_size_calc=current_size`, so the disk has the size that the footer declares. A disk from a VHD of Virtual PC can be up to one cylinder larger than before.

**Test.** `TestVHDHasTheSizeOfItsFooter`.
