# A guest that wrote a UEFI variable frequently had no variable saved

**Found by** a tester (a model) of the known issues. After 45 s of 50 writes a second and a power loss, the next boot had none of the variables.

**Cause.** The agent read the flash only once its modification time had been the same at two polls.

**Fix.** It reads at every poll after a change, until two consecutive reads are equal. That is a state that the flash had, and the firmware recovers from any such state. A hash decides whether it is new, so the coarse modification time cannot hide a write either.

**Cost.** More writes to etcd for such a guest, within the earlier limit in bytes.

**Test.** `TestVariablesOfAFrequentWriterAreReported`.
