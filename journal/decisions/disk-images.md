# Importing and exporting disks

## Problem

An image has to reach the store without a second write path around the fence.

## Options

Neither of the first two was built.

- **Stream through a host agent.** The operator would need no link to the store nodes. But it needs a new protocol, a
  kind of copy without a VMM in the handoff's state machine, and a host that is then unsafe to reboot.
- **A lock in the controller** that refuses VM starts during a copy. A killed command would leave it held, so it needs a
  lease or an unlock command, and the fence would still have to be the authority.
- **The command is a store client with its own grant.** Chosen. Recovery, quorum writes and checksums are the host's
  code, and the controller gains one call.

The holder of such a grant is `operator:NAME`, which no host can be called. A cold start skips these holders when it
collects binding answers. An operator runs no VM, so the fence is enough, and waiting for one would block the start for ever.

The price is that a VM started during an import boots from a partly written disk. The import is fenced and says so.

## Formats

An import copied VMDK, VHDX and compressed files byte for byte, and reported success.

- **Ask `qemu-img info` for the format and its references.** It opens a qcow2's data file and a VMDK's extents in order to
  describe them, which is what must not happen. It also calls a fixed VHD and every archive raw, and a raw import would
  need it installed.
- **Read signatures and the few header fields that name other files, then convert with a fixed `-f`.** Chosen. The test
  replaces each referenced file with a FIFO, so an open would hang.
- **Read through `qemu-nbd`** would save the temporary file, and needs an NBD client. Not built.

Wrong guess: that `qemu-img check` finds a truncated download. A VDI that lacked its last 2 MiB passed the check and the
conversion. The import now also compares the extents of `qemu-img map` with the file's size.

A partition table for 4,096-byte sectors is refused rather than supported. Support needs a sector size in the disk's
record, which an older host would ignore.
