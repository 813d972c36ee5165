# A log of four files on a full file system did not start

**Found by** the simulation, in one of about 57,000 seeds (8005286).

**Symptom.** The start of a store node failed with "store disk is full".

**Cause.** The file system was limited to the log's size when that had two files in use and two free, less than its reserve. One in use was the destination
of compaction, so no maintenance could free a third for the node's metadata. Why the log was so small was not traced.

**Open.** `TestFullLogOfFourFilesStarts` runs that seed, and is expected to fail.
