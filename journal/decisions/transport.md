# TLS transport, link faults and store links

All figures are from a shared 32-core AMD EPYC VM while other builds ran, on loopback, with `-cpu 4`.
They compare options with each other. They are not the product's figures.

## Records per system call

crypto/tls makes one `write` per 16 KiB record, and about one `read`. `batchingSocket` sits beneath it, collects records,
and reads 256 KiB at a time into a pooled buffer that an idle connection does not hold.

`BenchmarkStream`, 1 GiB in 256 KiB writes, three alternating runs:

| Socket write | MB/s | System CPU seconds |
|---|---|---|
| one record (plain crypto/tls) | 961, 890, 990 | 1.15, 1.28, 1.24 |
| 4 records, 66 KiB | 1275, 1305, 1117 | 0.71, 0.74, 0.94 |
| 8 records, 130 KiB | 982, 1049, 876 | 0.91, 0.91, 1.11 |
| the whole write, 256 KiB | 1073, 948, 1064 | 0.84, 0.94, 0.85 |

The first version wrote everything at once, on the guess that fewer calls are always better. It saved CPU and gained
almost no throughput. The likely cause, not verified: the receiver idles while the sender encrypts a large batch. Four
records won. In the profile, 53% of the CPU is the kernel, 38% AES-GCM and 5% our copies, so the next gain is in
sending fewer bytes or using more connections, not in this layer.

## Handshakes

A handoff dials a peer that it has usually not met, so session tickets are off, and the key exchange is plain X25519
rather than Go's default hybrid with ML-KEM. A connection costs 2.1 to 2.5 ms from dial to accept, both sides included
(`BenchmarkHandshake`), all of it before the pause. The hybrid exchange was not measured.

## Where link faults act

A fault names a peer, and the peer is known only after the handshake. Beneath TLS, bytes that crypto/tls had read ahead
would bypass it, so the wrapper is above TLS. A handshake therefore succeeds across a partition. To compensate, `Dial`
waits for the link, and a store link counts as connected only after a round trip.

A goroutine that pumps every connection through a queue would have been simpler, but the benchmark always runs with
fault injection and would have measured that hop. Instead `Read` checks for a fault after it returns, for 24 to 27 ns
(`BenchmarkReadWithoutFault`), and starts the goroutine only then.

Holding bytes is not enough to deliver them after the sender's death: the receiver's next reply fails, it closes the
connection, and the bytes are lost. So write errors are hidden while a fault is set or bytes are held, and a store node
waits two minutes before it drops a silent connection.

## Liveness of store links

A ping can wait behind megabytes of writes when a node applies backpressure, and a timeout on its reply would call that
node unreachable and refuse migrations. So the node also sends a reply unasked, each tick in which it made progress or was
blocked and sent nothing else. Silence is counted in ticks, so a host that was itself suspended does not drop every link
when it resumes. Five ticks of 400 ms give a ping 1.6 s, just above the 1.5 s that `late-writes.yaml` injects. A connection
attempt gets 5 s instead, because a storm opens thousands at once.

`BenchmarkWrite`, one link, 4 KiB writes, before the change to four records: 95 to 109 µs per round trip at depth 1, and
5.1 to 6.6 µs per write at depth 256, with no allocation per request.
