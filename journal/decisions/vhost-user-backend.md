# The vhost-user back end

## Starting a device, not a ring

The protocol starts rings one by one, but a replay needs the logs of all queues. Counting enables does not work: QEMU
enables every configured queue, while firmware sets up only one. The rule is that the device starts when every ring with a
kick descriptor is enabled. `GET_VRING_BASE` ends a kick descriptor's use, so a later driver with fewer queues is not
waited for. The price is that a restart on the same connection sends the descriptors again, one `sendmsg` each. Only a
rollback or a continue pays it; a destination sends them before the pause. `BenchmarkStopAndStart` has a p50 of 482 to
614 µs for such a restart and 191 to 207 µs for a stop, on a 32-core VM with a load average above 100.

A refused start keeps the connection. Closing it looks cleaner, but QEMU would reconnect and offer `used.idx` as the base,
and a destination without the log would then accept it.

## Descriptors in a pipelined batch

One `recvmsg` can return several messages and the descriptors of any of them. Reading one header at a time is exact but
costs two calls per message, 32 for a start of 8 queues. Instead, each descriptor is tagged with the range of bytes that
came with it, and each message claims as many as its type requires. A missing or unclaimed descriptor is an error.

## Kicks

A goroutine per queue would be 32,000 goroutines in a storm. Each device has one edge-triggered epoll instance inside the
runtime's poller, and one goroutine that scans all rings at each wake-up. The eventfds are never read. The alternatives
were not measured.

## A run against QEMU 7.2.22

A throwaway harness ran Linux 6.1 under TCG on this back end and the in-memory storage, with 2 of 8 queues in use and
twelve `dd` loops that compared 64 KiB and 1,536-byte writes with what they read back. It passed, with no change to the
back end: boot through the firmware's start and the kernel's reset, discard, three migrations that carried 1 to 6
requests with the log moved out of band, stop/continue, a restart of the back end, and `system_reset` with requests
pending.

One wrong guess: with storage held, the device had only 2 to 4 pending requests for twelve writers, which looked like
lost kicks. The guest's own in-flight count was the same; the other writers were waiting in `blkdev_llseek`.
