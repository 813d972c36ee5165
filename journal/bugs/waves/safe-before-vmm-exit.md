# A host was safe before its VMMs had exited

## How it showed

A review of the code (by a model) found that a source reports no copy while it still destroys the paused one. A reboot then loses nothing, but a patch could meet a running VMM.

## Cause

The VMM is destroyed in the background.

## Fix

The report says that a VMM is exiting, and is repeated once it has. The host is not safe until then.

## Cost

A VMM that cannot be killed keeps its host unsafe, with that reason.

## Test

`TestHostIsNotSafeUntilItsFormerVMMHasExited` in `internal/controller/core`. `TestDrainedHostHasNoVMMLeft` in `test/waves` covers the agent's reports, and rarely meets the short window without the fix.
