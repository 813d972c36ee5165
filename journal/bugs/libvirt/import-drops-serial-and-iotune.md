# `libvirt import` dropped a disk's serial number and limits silently

**Found by** a model tester who followed a lead. The guest's name in `/dev/disk/by-id` changed, and a limit of 50 IOPS was gone.

**Cause.** The conversion kept only a disk's address and boot order.

**Fix.** It keeps the alias, the ACPI index and the model too. It refuses `<serial>`, `<geometry>`, `<iotune>`, `<throttlefilters>` and `<transient>` before any copy, and says what to do instead. A serial number as a disk's setting would be a feature.

**Cost.** Such XML must be edited first.

**Test.** Three cases in the test of the conversion.
