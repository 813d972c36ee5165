# A guest that had crashed halted a wave at each move

## How it showed

A tester (a model) of the waves ran a wave with a panicked guest. Each destination became a suspect.

## Cause

A new owner reports the crash a moment after the VM, so it looked new.

## Fix

The VM's record keeps the crash until the guest is stopped, or has been reported without one for 10 s. Such a VM halts no wave, and neither proves a host nor delays its proof.

## Cost

One field. A second crash within those 10 s halts no wave.

## Test

`TestOnlyANewGuestCrashHaltsAWave` in `internal/controller/core`.
