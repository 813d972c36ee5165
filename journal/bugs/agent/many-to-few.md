# Draining many hosts onto a few stalls the guests that already run there

**Found by** a load scenario that a model wrote, `scenarios/many-to-few.yaml`: eight hosts are emptied at once onto two.

**Symptom.** On 0.4.0, about 30,000 requests took over 200 ms, and the slowest 2.3 s. On links of 1 Gbit/s, four sources were enough for 5% of the residents' requests to take that long.

**Causes.** Each source bounded itself, and the destination nothing.

1. The agent's store connections waited for a Go processor behind dozens of loads.
2. The sources' minimum windows added up, and overflowed the queue of the destination's link.

**Fix.** [Loads need a slot](../../decisions/load-slots.md), and [the sources divide one window](../../decisions/fan-in.md).

**Cost.** The scenario takes as long as before. A source of 0.4.0 ignores its share of the link, so the second fix applies once the sources are upgraded.

**Tests.** `loadslots_test.go` and `fanin_test.go` in `internal/agent/migration`, and `destination_test.go` in `internal/agent/pacer`.

**Open.** The clients of migrating Linux guests [still time out in some waves](../../decisions/load-slots.md#open-the-clients-of-linux-guests), though in fewer than on 49cfade5.
