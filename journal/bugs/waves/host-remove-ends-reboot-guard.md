# `host remove` ended a host's cordon

## How it showed

A tester (a model) who followed leads from the code removed a host during its hook. It joined again uncordoned, and the hook's reboot lost a new VM.

## Cause

The removal cleared the cordon.

## Fix

The record keeps its cordon, and a host with an open hook cannot be removed. The first version refused only while a runner reported the hook; the random test showed that the machine then no longer counted as down. A machine that returns under a new name during its hook joins cordoned too.

## Cost

A host that was cordoned at its removal needs `host uncordon` when it joins again.

## Test

`TestRemovedHostKeepsItsCordon` and `TestMachineThatReturnsUnderANewNameDuringItsHookIsCordoned` in `internal/controller/core`.
