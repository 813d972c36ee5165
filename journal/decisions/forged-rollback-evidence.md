# A host must prove the position that it remembers

## Problem

A store node takes a new incarnation when a host remembers a position that its disk cannot have had. The position was not
authenticated, and the check precedes the fence, so any host that ever had a grant for one segment could make the node rebuild
all its segments. On two members at once, the segments that they share never voted again, whoever owned them.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Ignore hosts' evidence | Removes the only witness of the last acknowledged writes. |
| Check the fence first | Stops deposed hosts only. |
| Apply a host's evidence to its own segment only | That evidence also protects the disks whose hosts have lost their state. |
| A tag in the spare bits of the position | At most 24 bits, which a host guesses in a minute. |
| A tag in a new header field | A new protocol version, and so a stop of every VM for the upgrade. |
| One tag per commit, on the node's durable position | The host's position would change with every commit of any disk, so reads too would store to its state. |
| **A tag per reply, in the unused sequence field** | No byte more per message, and old and new programs interoperate. |

A write request needs its sequence field, and so has no tag. That is harmless: a replica that lacks an unproven position
answers `unavailable`, and the host then repeats its fence, which has the tag. That refusal also keeps a disk safe if its
host's evidence is true but cannot be verified.

The tag covers the incarnation. Otherwise the proof of one real rollback would serve again after each rebuild.

A crash of the agent must not pair a position with the tag of another, so the boot and the tag have two banks, and the top bit
of the log position selects one. The additions follow the old layout and may be zero, so one store of the version converts a
running guest's state.

## What remains

At an upgrade, hosts have positions without tags. A node also cannot tell its first boot with a key from a rollback to a copy
without one. So it believes every host until one process has run for an hour. Honest hosts reconnect within a second.

Ending that period per segment, once its host shows a tagged position, does not work: a lying host never shows one.

Store nodes still believe each other. A compromised one has the data itself.

## Evidence

Without the verification, the three cases of `TestFalsePositionOfAHostStopsOnlyItsOwnDisk` and two other tests fail. 100,000
simulated handoffs, with 836 rollbacks, had no violation. A cluster of real processes from `d3c8dc0` with two running guests was
upgraded one process at a time, hosts first, with migrations between and after the steps. Its history had no violation, and no node rebuilt.

## Cost

A write's reply costs two AES blocks and one more atomic store on the host. A reply that does not raise the host's position,
as most reads do not, has no tag. A handoff has 24 bytes more per segment.

Three alternating runs on a machine with a load average of 48, so the noise exceeds the difference per request:

| | Before | After |
|---|---|---|
| `BenchmarkRequest`, write | 19.7, 15.0, 12.8 µs | 12.0, 17.8, 15.8 µs |
| `BenchmarkRequest`, read | 2.5, 2.2, 3.3 µs | 2.1, 2.3, 3.5 µs |
| `BenchmarkPause`, 1 segment | 0.52, 0.44, 0.44 µs | 0.40, 0.52, 0.56 µs |
| `BenchmarkPause`, 64 segments | 7.2, 6.9, 7.7 µs | 8.6, 10.8, 16.1 µs |
