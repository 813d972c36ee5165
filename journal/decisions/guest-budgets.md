# What a guest can cost its agent

## Problem

A 64 MiB guest whose requests shared one table of 2,048 descriptors grew its agent to 1.4 GiB. A discard flood took up to
238 of a neighbour's 3,000 requests past 200 ms. An overwritten `used.idx` made every migration roll back, and the VMM
could damage or truncate the agent's in-flight log.

## Choices

| Fault | Options | Choice and result |
|---|---|---|
| Long chains | A lower limit per chain breaks drivers that exceed the advertised one. Reading chains again at each use lets a guest change a validated request. | Budgets per disk for requests and buffers, with the rest left in the rings. 32 MiB of anonymous memory in the same run. |
| Discards | They had no payload, so they were free. | Each counts as up to 4 MiB of the payload budget, so 40 large ones are in storage. In single runs on an overloaded machine, the neighbour's longest request was 48 ms on the same host, 162 ms on another, and 38 ms without the flood. |
| `used.idx` | Writing the true value back at the stop would corrupt a kernel that has reused the ring's memory, as after kexec. | Return `used.idx` as the base, and leave the device stopped until a reset. |
| The log | Seals stop truncation but not writes, and QEMU maps the region writable. | The VMM gets a page that nothing reads. Only its request for one matters, as the sign of a reset. |
| Truncated guest memory | Requiring a sealed file would exclude front ends that do not seal. | The fault becomes a panic, which the device recovers as its own failure. |

## What failed

An error reply to a start on a malformed ring looks right, and was tried for rings outside the memory table. QEMU 11.1
then failed every migration of that guest: 19 attempts in 60 s. The back end now acknowledges such a start and leaves
the device stopped. The price is that QEMU's own assertion in `vhost_dev_sync_region` can end a guest whose ring is in ROM.

A ring that is corrupted before the driver starts never reaches the back end, and no QEMU loads it. The only remedy is
to attribute the failure to the VM, so that it is neither retried nor counted against the destination.

Memory slots are not offered to QEMU's device. A QEMU that has missed a reconnect must send its whole table at each
start, and with slots it would send only changes. That was reasoned, not run. [Some libvirt domains](../bugs/libvirt/eighth-memory-region-loses-saved-domain.md) get slots all the same.
