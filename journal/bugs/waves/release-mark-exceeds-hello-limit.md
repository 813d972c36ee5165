# A host with large labels was refused during its hook

**Found by** a tester (a model) of the fixes to the controllers. Its agent restarted during the hook, with a Hello just below 8 KiB.

**Cause.** The gateway counted the release mark towards that limit, and [the hook's claim](restored-mark-ends-at-first-reboot.md) had made the mark larger.

**Fix.** The mark has a limit of its own.

**Test.** `TestReleaseMarkHasItsOwnSizeLimit`.
