# Store requests: any order, one round trip

## Problem

Storage latency is drawn per request and per replica, up to 35 s, so a write can overtake the message that
carries its grant, configuration or seal. Each extra sequential round trip costs a multiple of that latency. The
pause may not wait for the client, and a storm has two million requests pending.

Only the chosen designs were built. The figures for the others are arithmetic.

## Context on every request

| Option | Cost |
|---|---|
| An "open" message per segment, with requests parked until it is processed | A request waits for the slower of two draws, and the parking queue needs a bound |
| Reject with "send your grant" | Two round trips on exactly the replica that is already behind |
| Tokens in each request until the replica has acknowledged them | About 800 bytes on a 100-byte read header, for as long as that replica is slow |
| **Tokens in each request, compressed by the codec** | Four bytes |

The socket is ordered even though the processing is not. So the decoder resolves a slot number to the tokens
before any delay applies, and the state machines see self-contained messages. The simulation passes pointers,
and may lose and reorder them freely.

## Pull, not push

A `Send` that can fail needs a queue in the transport, a second one in the client for what did not fit, a way
to withdraw a stopped session's messages, and priorities in both. With `Collect`, the transport has no queue. An
operation is linked into three intrusive lists, and a message is built when the socket can take it, with the
newest watermark. `Stop` resets one list head per node.

The first version computed a write's checksums once, under the attachment's mutex. `Stop` needs that mutex, and
one request may be 4 MiB. They are now computed after the unlock, once per replica.

There are no resend timers: no timeout separates a lost message from one that is 35 s slow. TCP loses messages
only with the connection, so a new connection resends what is unanswered. The simulated network ends a
connection within 50 ms of losing one of its messages.

## Reads

Every read asks all three replicas, or a frozen one would cost a timeout. The question is who sends the payload.

- All three: always the second fastest replica, at three times the bytes. 500,000 reads a second would be 6 GB/s.
- One, and ask again as soon as two others have answered: on healthy storage that replica is last a third of the time.
- Choose by the latency that the client measures: a saturated closed loop looks slow, and tripling the bytes makes
  it slower. A destination also has no samples when its replay starts.
- **One, with a 2 ms hedge, and a replica adds the payload by itself if storage held the request for 2 ms.** Only
  the replica can tell storage latency from queueing in the socket. The client has no mode.

A first draft of the rule for corrupt copies was "the highest version must be intact". It fails a read whose
highest version is an unacknowledged write that is corrupt on its only replica, and a replayed partial write
needs that read in order to finish. The rule is now that a copy must be intact and at least as new as one other
replica's. That is the highest version of a pair, so it is rule 4 unchanged.

## Figures

`go test ./internal/store/client ./internal/store/storetest -run '^$' -bench .` with GOMAXPROCS=2, on a 32-core
EPYC at a load average near 300, two runs. No sockets and no TLS.

| Measurement | Result |
|---|---|
| 4 KiB read: client, codec, three replicas and engines | 3.2 to 3.5 µs, no allocation |
| 4 KiB write, the same path | 26 to 35 µs. About 60% is in the three engines and their in-memory files, which allocate. |
| Stop, export, import and start, one segment | 0.6 to 0.9 µs idle, 2.9 to 4.6 µs with 1,024 pending |
| The same with 64 segments | 9 to 11 µs idle, 12 to 14 µs with 1,024 pending |
| One simulated handoff with a replayed write and a read | 170 µs |

The pause path does the same work with and without pending requests. Cold caches are the likely difference; that
was not measured.
