# The stand-in guest: detailed rules

The edge cases and constants behind `docs/development/guest.md`, as of commit 1f105c2. The code is the authority.

## Workload

| Setting | Meaning | Limits |
|---|---|---|
| `memory` | Filled with incompressible data | Multiple of 4 KiB, up to 1 TiB |
| `dirty_rate` | Bytes of data pages overwritten per second | Up to 1 TiB |
| `disks`, `disk_size` | | 1 to 16; multiple of 4 KiB, up to the 64 TiB of any disk |
| `queues`, `queue_depth` | Per disk. The ring size is the next power of two | 1 to 64; 1 to 1,024 |
| `iops` | Poisson arrivals, split equally among the disks. 0 keeps every slot full | Up to 10,000,000 |
| `burst` | Multiplies the arrival rate; the seed sets the offset | `length` at most `every` |
| `flush_ratio`, `read_ratio` | Of all requests; of the rest | 0 to 1 |
| `block_sizes` | Weighted sizes; default 4 KiB | Multiples of 4 KiB, up to 1 MiB |
| `access` | `uniform` (default), `sequential` or `zipf`, whose hot blocks are scattered | Skew above 0 |

Open-loop arrivals never stop. A request that finds no free slot or buffer, or
arrives in a pause, waits, and its latency counts from its scheduled time.
Requests overlap whenever the access pattern makes them.

### Phases

| Phase | Work | Ends |
|---|---|---|
| Prefilling | Writes every block, 128 KiB at a time | When all have completed |
| Waiting | None | At once or, with `wait_for_start`, at `START_WORKLOAD` |
| Running | Requests and page writes | At `FINISH_WORKLOAD` or a shutdown |
| Finishing | Completes what has arrived, reads every written block, verifies all memory | By itself |
| Finished | None | |

A guest can migrate in any phase. While it is paused, workload commands and
`Shutdown` fail with `standin.ErrPaused`. A shutdown completes the requests in
flight and exits without a read-back.

A boot with grant number 1 reads back the blocks in its bitmap of writes. If
that bitmap would exceed 1/16 of memory, one bit covers several blocks. Any
later boot cannot know what was written, so it skips the prefill and reads the
**whole disk**, which is impractical for a very large one. Request and write ids
contain the boot's grant number, so they are never reused.

### Steps

A step is 100 µs of vCPU time, with its share of the page writes. An unthrottled
guest takes 10,000 a second; steps without work are counted without a wake-up,
and at low dirty rates a page write waits up to 4 ms to share one.
It takes none while paused, and drops those that are more than 10 ms late, so
`guest_progress_ratio` shows throttling and CPU starvation alike.

A throttle of *f* stops the vCPU, completions and submissions included, for the
last *f* of every millisecond. It ends with the migration or with the agent.

## Memory

| Area | Contents | Size with one disk of 8 x 128 |
|---|---|---|
| Registers | Counters, generators, ring cursors and bases, free lists | 384 bytes |
| Buffer bitmap | First-fit allocator, lowest address first | 128 bytes for 4 MiB |
| Rings | Descriptor tables, available and used rings | 27 KiB |
| Slots | Per request: indirect table, header, status, id | 96 KiB |
| Written bitmap | | 32 KiB per GiB of disk |
| Buffers | One contiguous run of pages per request | Every slot at the largest size and at least 4 MiB, but at most 3/4 of the rest |
| Data | The pages that `dirty_rate` overwrites | The rest |

Page writes visit the data area in a new random order in each pass, so every
page's expected contents follow from one counter. A lost dirty page shows as:

| Page | Detection |
|---|---|
| Data | `memory_mismatch`, at its next overwrite or at the end |
| Bitmap | `memory_mismatch` at the end, against the counters |
| Registers | `dual_run`: the step counter has gone back |
| Ring, slot or buffer in use | A duplicate or missing completion, or a wrong read |

## Process

The guest runs in its own session and outlives the agent. Its directory holds:

| File | Use |
|---|---|
| `guest.json` | Configuration |
| `guest.log` | Standard output and error |
| `guest.sock` | Control socket. A new connection replaces the old one and discards its unread commands |
| `guest.lock` | The guest holds a POSIX lock on it. `Destroy` asks the kernel for the holder and kills it through a pidfd, so it never hits a reused pid. It also revokes the file, which ends a guest that is still starting |

One goroutine runs the vCPU and the control socket, in batches of about 16
pages of each kind of work. One more per disk keeps the vhost-user connection.
After losing a back end it redials every 2 to 50 ms, passes the in-flight
descriptor back and offers `used.idx` as the base. A refused start is retried
with the same bases.

## Migration

The agent maps the guest's memory and dirty log and copies pages itself. The
guest and the back ends always mark that log, so pre-copy needs no message.

| Call | Work |
|---|---|
| `Launch` | Allocates and maps all memory in both processes, and configures every disk |
| `SendRound` | Collects the log 32 MiB at a time and sends chunks of up to 63 pages, with `internal/vmm/pages` |
| `SuspendAndPause` | One message, after the agent has suspended the devices. The guest records its last step and replies. It stops the queues only if it resumes on this host |
| `Pause` | For `--handoff drain`. The guest also sends one batch per disk, and replies when the queues have stopped |
| `FinishIncoming` | Checks that every page and the last chunk arrived, and sets a flag in shared memory, without which the guest refuses to resume |
| `Resume` | One message. The guest starts the disks, takes a step, replies and gives up its real-time priority. It does not wait for a disk that cannot start |
| `Close` | Unmaps in the background, 2 MiB at a time |

A chunk of version 2 belongs to `internal/vmm/pages`. One of version 1 ends each round, and carries the pages
to and from release e5a5bb6. It is a 24-byte header (version, last-chunk flag, page count, sequence
number, memory size, send time), 32-bit page indexes and the pages.
`spec.LayoutVersion` covers the chunk and everything in guest memory.

The destination takes the smallest difference between a chunk's arrival and its
send time as the offset between the two monotonic clocks. The pause therefore
counts as latency, less one network transit, whatever the wall clocks say.
