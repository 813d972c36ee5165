# The patch timeout killed a hook of a paused wave

## How it showed

A tester (a model) of the waves paused a wave during a long hook.

## Cause

The runner's timer knew nothing of the pause.

## Fix

Each reply to a claim says whether the wave is paused, which restarts that timer. A halt does not, so that a hung hook cannot keep its command from exiting.

## Cost

One field.

## Test

`TestPatchTimeoutKillsNoHookWhileItsWaveIsPaused` in `test/waves`.
