# Reconnecting to overloaded controllers

## Problem

After a failover, hosts that shared too little CPU time reconnected for good. A connection that timed out had still cost its handshake, and its host dialled the next controller at once. Only whole rounds were spaced, by at most 2 s. The handshakes then delayed the heartbeats of connected hosts beyond their timeout.

The controller already admits 128 handshakes at a time and defers Hellos while the leader is busy. Neither helps when the hosts' own share of the work is what saturates.

## Options

`TestHostsThatLackCPUTimeStopReconnecting` has 50 hosts whose heartbeats take half of one CPU, and whose handshakes take 0.5 s each. It counts the dials in the fifth minute.

| Delay after each timeout | Runs with a late dial |
|---|---|
| From 0.25 s, times 4, up to 60 s, with full jitter | 17 of 300. They had converged, apart from one or two hosts that drew two long delays. |
| The same up to 40 s | 0 of 400 |
| Up to 60 s, with 50% jitter | 0 of 400 |
| **Up to 45 s, with 60% jitter** | 0 of 1,900 |

The delay is reset only by a stream that has lasted 30 s, since an overloaded controller still answers a few heartbeats. A refused connection or an unanswered SYN costs the controller nothing, and keeps the short delays. So a restart or a partition ends as quickly as before.

## Cost

The first failover from a frozen controller takes 0.25 s longer. If all controllers are frozen for minutes, a node returns up to 72 s after they wake.
