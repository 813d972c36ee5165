# QEMU 10.0 aborted the boot of a TCG guest

**Found by** the QEMU tests, once, on a machine with 32 cores and a load above 700. QEMU 10.0.13 ended seconds after its start with ``iotlb_to_section: Assertion `section_index < d->map.sections_nb' failed``, before any migration. The VM was reported as lost, with that line.

**Cause.** Not traced. The assertion is in TCG's lookup of device memory, which suggests a race between a vCPU and a change of the memory map.

**Fix.** None. It was not reproduced, so it has no test.

Another first boot on 10.0.13 hung once, at a load near 100: Linux reported that its first vCPU got no timer interrupts. 551 boots of that kernel on plain QEMU, at a similar load, did not repeat it.
