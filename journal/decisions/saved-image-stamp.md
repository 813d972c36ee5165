# A stamp in the guest's memory identifies a saved image

## Problem

An image's id was only in its XML. `save --xml` [dropped it](../bugs/libvirt/save-with-xml-drops-image-id.md), which lost the guest. `restore --xml` [gave it to an older image](../bugs/libvirt/relabeled-image-without-checksum.md), which only the rings could refute, and not always. To accept images without an id would have turned the first bug into the second.

## Options

Only the last was built.

| Option | Result |
|---|---|
| `<genid>`, which libvirt's ABI check protects | Existing domains lack it, the guest sees it, and it does not change at a resume. |
| The hook reads the image's header | It gets no path, and `save --xml` has replaced the header too. |
| A hash of the memory after QEMU's exit | It reads all memory twice, and QEMU and KVM write some pages during the load. |
| A value in a device's state, through the monitor | It taints the domain, and libvirt holds the monitor from the load until the vCPUs start. |
| The lease server writes a stamp through `/proc` | It needs `CAP_SYS_PTRACE`. With NUMA cells or DIMMs all memory files have one name, and a wrong guess corrupts the guest. |
| **The agent writes a stamp through the vhost-user memory table, and the hook reads it** | The table says exactly which file has guest address 0. Reading every file is harmless. |

## Design

QEMU saves the whole RAM block, with the 128 KiB that the video window of a PC covers. SeaBIOS has its SMRAM in the lower half. The stamp was at first 24 bytes at `0xb7fc0`, in the monochrome window.
We wrongly believed that no guest reaches it. [One without a VGA device does](../bugs/libvirt/guest-overwrites-stamp.md), so it now has six copies, and replaces nothing that the guest has written.

- The first start of a disk after each lease draws a new stamp, before any request. So images with one stamp have seen the same disks.
- The memory has the old and the new stamp until the agent has saved the new one, so the agent can die at any step.
- The stamp is part of the id, whose 24-bit prefix says that the memory has it. No record or message of the controller changes, and a host of 0.4.0, which leaves a stale stamp, replaces the id with one that promises nothing.
- A guest that resumes without a disk keeps its stamp, and a counter in the id changes. Its source sends the id along in a migration.
- A restore has loaded the memory at the hook `started`, and has not asked for its lease. The agent refuses it there, so the latest image stays current.
- If the XML lacks the current id, the controller's refusal names it, and the agent repeats the request with that.

## Cost

An outdated image is refused after its load instead of before. Each resume writes the instance's state twice more, on tmpfs; in a migration once. An id of 0.4.0 has one of the two bound prefixes with a chance of 2⁻²³, and its image is then refused. Two stamps are equal with a chance of 2⁻³², and the rings must then match too.

If the hook cannot read `/proc`, an image with the right id in its XML is restored as before. That is untested under AppArmor and SELinux, as are KVM and huge pages.
