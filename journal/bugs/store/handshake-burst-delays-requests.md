# A burst of new connections delayed every request of a store node

**Found by** a developer (a model), in `machines/evacuation.yaml`. Nearly every request of every source was about 100 ms late just after the first attempts began, when 134 idle destinations first connected to the store.

**Cause.** The listener computed all handshakes at once. Go runs goroutines in order, and hardly polls the network while any is runnable, so established connections waited for the whole burst.

**Fix.** A handshake computes only with one of half as many slots as the process has processors, and gives it up while it waits for its peer. Agents use the same listener.

With 268 handshakes on 6 CPUs, in one process, the longest echo on an established connection fell from 61 to 117 ms to 4 to 9, in ten bursts each. The scenario on separate machines was not repeated for this entry.

**Cost.** A node that has only handshakes to do, as after a restart, may need up to twice as long for them.

**Tests.** `TestHandshakeComputesOnlyWithASlot`, `TestHandshakeThatWaitsForItsPeerHoldsNoSlot`.
