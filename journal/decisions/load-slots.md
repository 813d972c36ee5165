# Slots for a destination's loads

## Problem

`scenarios/many-to-few.yaml` empties eight hosts onto two. With the [read budget](read-budget.md), three runs on 32 vCPUs still had 13,556 to 36,183 requests over 200 ms, against 26,101 to 56,477 on 49cfade5.

A Go execution trace of the destination, in a quarter of the scenario on 8 vCPUs, had 59 s of waits for its 3 Go processors in 2.5 s: 24 runnable goroutines on average.
Channels had 28% of that, streams 22%, and the store's connections 10%, which is all of their time. Each yields after 256 KiB and then waits behind every load, so their throughput fell below the residents' rate.

## Choice

A host decrypts and loads at most as many chunks at once as half of its CPUs and three quarters of its Go processors, and at least one.
