# A rollout ignored the crash of a host of an earlier wave

## How it showed

A tester (a model) of the waves powered off such a host with a VM. The later wave went on, and exited with 0.

## Cause

It watched only its own hosts.

## Fix

It watches every host that its rollout has patched, until that is a suspect or confirmed down.

## Cost

While any host is disconnected, each open wave scans the hosts four times a second.

## Test

`TestCrashOfAHostOfAnEarlierWaveHaltsItsRollout` in `internal/controller/core`. The original script reboots each host during its hook, which now needs `--hook-awaits-reboot`; it passes with that flag.
