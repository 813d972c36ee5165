# Console input, UEFI variables and cloud-init data

## Problem

Nobody could use a Debian cloud image. It has no password without cloud-init, and the console took no input. Each of the three
parts below is state that must follow a migration. The options that lost were rejected on paper, not built.

## Console

QEMU's `ringbuf` never blocks the guest and needs no agent, but nothing can write to the guest through it.

| Option | Cost |
|---|---|
| A socket | Output is discarded while no agent runs. |
| A regular file for the output | The guest can fill the runtime directory. |
| `chardev-change` to a socket at the first key | Loses what the guest prints between the last read and the change, after every migration. |
| **Two FIFOs** | The guest waits after 64 KiB of output with no agent. Its disks wait then anyway. |

The FIFOs also take one QMP command out of the pause. They count against the user's limit on pipe pages, so both input FIFOs of a
VM are shrunk to one page, which leaves the total almost unchanged.

Bytes that wait in the input FIFO would stay behind on the source. The agent therefore waits up to 100 ms for the UART to take
them, reads the rest back, and returns the count. The client sends the rest again, to whichever host then runs the VM. A request id
makes a retry harmless, and the controller waits for the old host's answer before it asks the new one.

## UEFI variables

QEMU migrates the flash memory itself. The question was where a cold start finds it.

| Option | Cost |
|---|---|
| OVMF without flash, which keeps a file on the EFI partition | Changes made from Linux are lost at a cold start. |
| A small replicated disk, served by NBD | QEMU writes flash synchronously under its global lock, and rewrites all of it at each resume. That puts the storage's latency into the pause. |
| **A file on tmpfs, copied to the VM's record** | The last second of changes is lost with the host. Changes are rate-limited to protect etcd. |

## cloud-init

A seed disk that the command imports needs no change to any daemon, keeps passwords out of etcd, and is not bound by the 16 KiB of a
VM's spec. The first Debian test failed because `login` prompts before cloud-init has set the password.

## The boot loader that hangs under TCG

The guess was stale translations, and it was right. With no drainless process involved, QEMU 7.2.22 and 11.1.4 gave the same results.
The boot sector calls a routine that prints A, reads one that prints B over it, prints the letter in memory, and calls it again.

| Disk | `virtio-blk` | `vhost-user-blk` with qemu-storage-daemon 7.2 |
|---|---|---|
| That boot sector | ABB | AB**A** |
| syslinux on the whole disk | Boots | Boots |
| syslinux behind its MBR, which loads the next sector over itself | Boots | Prints nothing |

TCG does not see another process's writes, and a back end has no message with which to invalidate a translation. It is documented as a limit.
