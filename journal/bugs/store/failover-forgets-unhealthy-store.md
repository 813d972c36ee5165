# A failover forgot that a store node was slow or flapping

## How it showed

A review of the code (by a model) found that a new leader counted such a node as a healthy member of its quorums, and so could release one of its peers.

## Cause

Both flags were only in the leader's memory.

## Fix

The node's record has them, and a new leader starts from them. `--store-dead-after` still restarts with each term: a leader cannot know that a node was absent while no leader ran, and the restart only delays a rebuild.

## Cost

One write at each change of a flag.

## Test

`TestFlappingStoreIsNoQuorumMemberAfterAFailover` in `internal/controller/core`.
