# Multipart user data with a "From " line was refused

**Found by** a model tester of the fixes to cloud-init files. Python's `email` package can start a message with `From nobody DATE`, and `vm create` then complained that `#cloud-config` was not on the first line. Release 0.4.0 accepted the file.

**Cause.** The pattern for MIME messages expected a header with a colon on the first line.

**Fix.** It also accepts that line.

**The same mistake.** Go's YAML library rejects JSON's `\/` and surrogate pairs, which PyYAML reads, so valid JSON now passes.

**Cost.** None. Other files with those escapes, `%YAML 1.2`, or a tab at the start of a block scalar are still refused, with the line.

**Test.** `TestFileThatCloudInitWouldIgnoreIsRefused`.
