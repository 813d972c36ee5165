# Disks from `vm attach` lengthen the pause more than those from `vm create`

**Found by** a tester of QEMU guests (a model).

**Symptom.** A guest with 15 attached disks paused for 93 to 144 ms, against 53 to 81 ms with the same disks from its creation.

**Cause.** It was read from the code. `listBARValues` lists only the root bus, so the destination maps the bridge and its disks inside the pause. `estimateDevicePause` assumes that it has mapped them before.

**Open.** Nothing was built. The chunk of PCI addresses needs a bus number, and the bridge's windows.

**Test.** `TestDiskBehindTheBridgeIsPreloaded` in `internal/vmm/qemu` is expected to fail.
