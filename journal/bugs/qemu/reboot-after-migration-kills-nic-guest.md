# A migrated guest with a NIC crashed QEMU at its next reboot

**Found by** a tester (a model) of QEMU guests. After a migration, `reboot -f` or `rmmod virtio_net` ended QEMU with a segmentation fault, on all three versions.

**Cause.** The agent passed `migration.announce-rounds=0`, so that a loaded copy that may never run sends no frame. With zero rounds QEMU's load frees the NIC's announce timer, and the NIC's reset uses it without a check.

**Fix.** One round. QEMU queues that frame while the guest is stopped (`qemu_can_send_packet`), so no filter on the tap is needed. The network tests capture every tap, and still see no frame from a copy that was loaded and rolled back.

**Cost.** One more RARP frame per migration. Nothing repairs a QEMU that an earlier agent has loaded: that guest is safe only after its next migration to an upgraded agent, or a cold start.

**Test.** `TestMigratedGuestResetsItsNICAndReboots`, on 7.2, 10.0 and 11.1.
