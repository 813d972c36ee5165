# A domain with 7 hot-plugged DIMMs could not migrate, and a save lost it

**Found by** a model tester of the reports. The new QEMU exited with "vhost backend memory slots limit (8) is less than current number of used (9)".

**Cause.** Without `CONFIGURE_MEM_SLOTS`, QEMU allows 8 memory regions. A new QEMU has one more than a running one, so the last hot-plug that it accepted made the domain unloadable.

**Fix.** The disks of a domain with `<maxMemory>` or more than 4 NUMA cells offer 509 slots. A flag in the in-flight log keeps that across agents, and the socket holder offers the same number. Slots were withheld because a QEMU before 9.1 can miss a reconnect, and libvirt domains need 9.1 anyway. With slots QEMU replaces a region by removing it first, so the device is suspended while a ring is unmapped.

A refusal of such domains was rejected: it would have stranded those that are already saved or running. They get slots at their next restore or migration.

**Cost.** One message and one descriptor for each region and disk. A domain with more than 8 regions cannot move to a host of 0.4.0, and stays where it runs.

**Test.** `TestADomainWithManyDIMMsKeepsItsDisks` on real libvirt, and `TestADeviceOutlastsTheReplacementOfItsRingsRegion`.
