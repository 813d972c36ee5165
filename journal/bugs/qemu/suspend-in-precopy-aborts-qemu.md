# The rollback killed a guest that had suspended during pre-copy

**Found by** a tester (a model) of QEMU guests. On 10.0 and 11.1 every such VM was lost, with `invalid runstate transition: 'postmigrate' -> 'suspended'`.

**Cause.** The attempt failed only after QEMU had completed its migration. From 9.0 on, `cont` returns a guest that was suspended at its stop to `suspended`, and QEMU forbids that change after a completed migration.

**Fix.** From 9.0 on, migrations use `pause-before-switchover`. The agent lets QEMU save the guest only if it has not suspended, and confirms the pause after that. Otherwise it cancels, as does an agent that adopts a QEMU in that wait. The guest stays suspended on its source.

**A second bug behind it.** The new test's guest found stale memory after its next migration, in 3 of 6 runs on 10.0. QEMU postpones the end of a dirty log until the guest is started, and a wake-up does not count. The next migration then takes over that log without flushing the TLBs of TCG. The agent now sends `stop` and `cont` first.

**Cost.** Three QMP round trips in each pause, and 1 ms of sleep in QEMU 10.0. [qemu-downtime.md](../../measurements/qemu-downtime.md) measured about 3 ms for that wait. The median of 100 migrations under fio was 31 ms before and after, on a busy machine.

**Test.** `TestGuestThatSuspendsInPrecopySurvives`.
