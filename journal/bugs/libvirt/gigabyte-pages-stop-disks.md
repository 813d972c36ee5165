# A domain with pages of 1 GiB got no request served

A model tester found it, in the part `clients`. The agent failed to map its memory at each reconnect.

**Cause.** It mapped every large file at a multiple of 2 MiB, and hugetlbfs requires a multiple of its own page size.

**Fix.** The alignment is at least the file's block size.

**Cost.** None.

**Test.** `TestMapAcceptsAFileOfGigabytePages`.
