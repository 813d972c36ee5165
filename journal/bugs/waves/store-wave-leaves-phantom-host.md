# A wave over a store node kept an upgrade from ending

## How it showed

A tester (a model) of the upgrade ran a wave over a store node and failed over to 58714f6. That leader created a host with the node's name, for which the features then waited.

## Cause

The wave's records were stored while a controller that misreads them could still lead.

## Fix

A wave is refused until every controller is upgraded.

## Cost

No wave starts during the upgrade of the controllers. A host that was already created in this way stays until `host confirm-down`.

## Test

`TestLeaderRefusesWhatAnEarlierSuccessorWouldIgnore` in `internal/controller/core`.
