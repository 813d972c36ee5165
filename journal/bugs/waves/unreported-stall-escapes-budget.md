# An unreported stall escaped the I/O stall budget

## How it showed

It was a documented limit: after an agent restart, the stall of a move is never reported.

## Cause

The measurement is in the agent's memory.

## Fix

A wave with `--io-stall-budget` charges a move whose VM runs on, and whose stall is not reported within 20 s.

## Cost

An agent restart just after a move uses one unit of that budget. A wave that ends within those 20 s does not wait for the report.

## Test

`TestUnreportedStallCountsAgainstTheBudget` in `internal/controller/core`.
