# A confirmation of the records stranded every saved domain

**Found by** a model tester of the operator's tools, with a restore and also with `cluster reconcile --confirm` for an absent witness.

**Cause, fix, cost and test** are those of [controller-restore-blocks-saved-images](controller-restore-blocks-saved-images.md). This tester also read that records lack an image that was saved after their backup. The host now [stores and reports it](reboot-loses-unreported-save.md).
