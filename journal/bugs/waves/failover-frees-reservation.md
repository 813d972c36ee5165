# A new VM took a wave's reserved memory

## How it showed

A tester (a model) of the waves created a VM just after a failover, or during a restart of the source's agent. The wave could not empty its host.

## Cause

A new leader answered waiting calls before it reserved again, and a disconnected source lost its reservations.

## Fix

The end of the warmup queues the waves first, and a disconnected source keeps its reservations.

## Cost

A drain of a dead host holds memory until that host is confirmed down or uncordoned.

## Test

`TestReservationOutlastsAFailoverAndAnAgentRestart` in `internal/controller/core`.
