# A deleted VM emptied a host's probe

## How it showed

A tester (a model) of the waves deleted a host's former VM during its patch. The host was done although it could start no VMM.

## Cause

The wave stored only the VM's id, and only at the host's admission, when a canary had already left.

## Fix

It stores the VMM's settings, from the wave's start on, and probes another disk if the VM's are gone.

## Cost

Up to four small specs per host of a wave.

## Test

`TestProbeStartsTheVMMOfAVMThatWasDeleted` and `TestProbeStartsTheVMMOfAVMThatLeftAsACanary` in `internal/controller/core`. The original script reboots each host during its hook, which now needs `--hook-awaits-reboot`; it passes with that flag.
