# A reboot stopped a VM that could not start again

## How it showed

A tester (a model) of the reports rebooted a VM on the only host, which was cordoned. It stayed `stopped`, which `--auto-restart` does not cover.

## Cause

The placement was not checked before the shutdown, and a failed start kept the state of the stop.

## Fix

The reboot is refused if the host is cordoned and no other can take the VM. If its start still fails, the VM is `lost`.

## Cost

A guest that powers off only after the command has timed out stays stopped, as the error now says. Keeping the request would restart a guest that powers off much later for its own reasons.

## Test

`TestRebootIsRefusedIfNoHostCouldStartTheVM` and `TestVMWhoseRebootFailsIsLost` in `internal/controller/core`.
