# The restore of a later backup refused a running copy for good

**Found by** `TestRandomCallsAndRestores`, in 4 of 7,000 seeds. After an earlier backup had been restored, a VM got a disk under a low grant. A later backup had issued higher numbers for that disk, which nobody had used. Its restore left the VM without a record, or without that disk, and named no remedy.

**Cause.** The adoption compared the copy's grant only with the record.

**Fix.** It also accepts a restored disk if a quorum knows no later grant than the copy's. The VM's counter then continues above the recorded numbers, and the disk forgets ended grants that would cover the copy.

**Test.** `TestCopyIsAdoptedBelowTheUnusedGrantsOfALaterBackup`.
