# An export of a half-imported disk replaced a good image

**Found by** a tester (a model) of the operator's tools. After an interrupted import, `disk export --overwrite` put the partial disk in place of the only complete image, and exited with 0.

**Cause.** An incomplete disk caused only a notice.

**Fix.** It is treated like a disk with lost blocks: no file is replaced, a new file is kept, and the exit code is 1. The same check keeps a file that appears during an export without `--overwrite`.

**Test.** `TestExportOfAnIncompleteDiskReplacesNoFile`.
