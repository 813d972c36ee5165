# A reload hung every disk if the runtime directory was a link to a long path

**Found by** a model tester of the fixes to reloads. A reload from release 0.4.0 succeeded, no request completed afterwards, and no VM could be created.

**Cause.** The agent had begun to resolve the link, so its sockets' paths exceeded 107 bytes.

**Fix.** It uses the shorter of the two paths, and reports the resolved one for the search for an earlier boot's processes.

**Cost.** None.

**Test.** `TestRuntimeDirectoryMayBeALinkToAPathTooLongForSockets`.
