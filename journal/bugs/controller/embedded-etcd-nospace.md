# The embedded etcd never recovered from its quota

**Found by** a tester (a model) of the known faults. A host's reports filled it in 150 s, and there was no leader afterwards.

**Cause.** Nothing compacted the database or cleared the alarm.

**Fix.** Each member drops its history, defragments and clears the alarm. If the live records exceed nine tenths of the quota, the log names `--etcd-quota`.

**Test.** `TestMemberThatHistoryHasFilledAcceptsWritesAgain`.
