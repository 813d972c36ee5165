# The in-flight log and what counts as a reset

The queue blocks have the vhost-user layout and update order. Three cases needed more than that. Each was found by
tracing crashes on paper and now has a test; none was first seen in a run.

## Exporting a log that was never repaired

An agent dies between `used.idx` and the unmarking, restarts while the guest is paused, and is asked to migrate it. The
specification's repair needs `used.idx` to know how far to follow the batch links, and a stopped device has no rings.

| Option | Cost |
|---|---|
| Export the raw region | 16,960 bytes in every pause for 8 x 128, idle or not |
| Export only marked entries | Wrong: the links pass through entries that are already unmarked, so completed requests would be replayed |
| Drop the links and read the batch from the used ring | Least code, but it leaves the decided layout and trusts guest memory |
| Store the open batch's length in a trailer | Two more stores per batch |

The trailer won. An export has 3,024 bytes for 1,024 requests with small counters. It also makes the repair stricter:
`used.idx` must be ahead of the log by 0 or by exactly that length, or the log belongs to another ring.

## When a second GET_INFLIGHT_FD means a reset

The obvious rule sets a flag at the first `GET_INFLIGHT_FD`. It loses requests: the destination's agent sets the flag and
dies before the reply, QEMU reconnects and asks again, and the imported log is erased. The flag is set at
`SET_INFLIGHT_FD` instead, which proves that the front end holds the region. A reset is one store of an "abandoned" flag.
It is cleared only after the storage has recorded that recovery is pending, and it travels in an export.

## A reset that no message reports

A guest reboots on the source, is migrated before its driver starts, and starts it on the destination. The source never
sees a second request, and the destination sees only its first. The imported log then describes rings that no longer
exist, and refusing the start would leave the guest without a disk. So the trailer has the ring's address, and a start
whose rings are all at index 0 and contradict the log is a reset. Any other contradiction is refused. Recovery runs only
if the log had requests.

Offering `RESET_DEVICE` was rejected without a trial: QEMU 7.2 is not known to send it for a block device, and the
inference would be needed anyway.
