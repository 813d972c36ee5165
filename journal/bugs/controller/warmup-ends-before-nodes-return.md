# The warmup ended before the nodes had left a frozen controller

## How it showed

A tester (a model) of the waves once had `vm create` refused for lack of store nodes after a freeze of the leader. A start could use up its tries in the same way.

## Cause

The warmup lasted 4 s, and nodes leave a silent controller after 6 s.

## Fix

It lasts 7 s while a controller is absent, and a start that finds no host during it uses no try.

## Cost

With a dead controller and a dead node, calls that place something wait 3 s longer.

## Test

`TestNewVMWaitsForTheNodesOfAFrozenController` and `TestStartWaitsForTheHostsOfAFrozenController` in `internal/controller/core`.
