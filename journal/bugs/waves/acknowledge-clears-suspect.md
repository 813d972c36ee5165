# `wave acknowledge` returned a suspect to service

## How it showed

A tester (a model) who followed leads from the code repeated an acknowledgement after the host had lost a VM.

## Cause

Every failed host that had been safe was taken for one that was merely late.

## Fix

The command refuses a suspect, and names `host uncordon`.

## Cost

None.

## Test

`TestAcknowledgementReturnsNoSuspectToService` in `internal/controller/core`.
