# A failed move named neither the hook's refusal nor libvirt's error

A model tester found it, in the part `libvirt`. A tester of the part `reports` found the second. With too much memory, or a CD-ROM image that the destination lacked, every attempt said only `libvirt has ended the domain with the reason "failed"`.

**Cause.** The destination dropped the hook's error. libvirt's own error reaches only the source, after the destination's refusal.

**Fix.** The hook's error is the cause of the exit. After any other failure of the start, the destination of a drain waits 2 s with its refusal, and the source reports libvirt's error, which it attributes to the destination.

**Cost.** One field in the destination's report. With a source of release 0.4.0, the error is attributed to neither host.

**Test.** `TestAMoveFollowsTheDomainsCurrentState` and `TestAMoveNamesTheHooksRefusal`.
