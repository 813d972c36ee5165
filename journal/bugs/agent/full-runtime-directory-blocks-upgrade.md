# The upgraded agent did not start on a full runtime directory

**Found by** a tester (a model) of the guests. Every start failed, so the guests' disks waited.

**Cause.** The fix for a second agent in a container created a new file at the start, and its error was fatal.

**Fix.** The PID namespace is in the name of an empty file, which needs no page, and the agent starts without it if there is no inode either. The controller's check of the namespace does not depend on it.

**Test.** `TestPIDNamespaceIsClaimedOnAFullFileSystem`.
