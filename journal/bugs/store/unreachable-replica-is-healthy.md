# A replica that nothing could reach counted as healthy

## How it showed

A tester (a model) of the store cut one node off from its peers and the host, but not from the controller. It missed every write, no segment was
degraded, and `store maintenance` of another node stalled the guest.

## Cause

Only a replica itself reported its lag, and it learns of a lag from the messages that no longer reached it.

## Fix

Each voter reports the members to which it has had no link for 3 s, which makes them unhealthy. The reports of a voter that both peers cannot reach do
not count, and its node is replaced like a slow one. A voter that keeps getting the writes from its peers, with no connection of the owner, reports that too.

## Cost

Two additive fields. A segment is degraded until about 250 ms after a peer has returned. A cut between a node and the host of a guest that does not
write is not detected: that needs a report of the host.

## Test

`TestVotersReportThePeersThatTheyCannotReach` and `TestVoterReportsThatItsHostCannotReachIt` in `internal/store/storetest`, and
`TestStoreThatItsPeersCannotReachIsDegradedAndReplaced` in `internal/controller/core`.
