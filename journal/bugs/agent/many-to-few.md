# Draining many hosts onto a few stalls the guests that already run there

**Found by** a load scenario that a model wrote: eight hosts are emptied at once onto two.

**Symptom.** In three runs on 0.4.0, the resident databases had a p99 of 2 to 12 s, against 46 to 291 ms on 0.3.0. The hypervisor withheld CPU time from those runs, and a lighter load on undisturbed CPUs had 753 to 2,765 requests over 200 ms against none.

**Suspected cause.** It was read from the code, and not traced. Each source bounds its own writers, but the destination bounds nothing: every channel decrypts and allocates in the agent that serves the residents' disks (`serveChannel`). Extra read payloads then amplified the delay.

**Open.** Extra read payloads now have a budget, and the scenario was not measured for this entry. The destination's loads still need slots, which must expire so that a stalled source holds none, and which a pause must skip.

**Test.** `TestDestinationLoadsNoMoreChunksAtOnceThanASourceSends` in `internal/agent/migration` is expected to fail. It shows the missing bound, not the latency.
