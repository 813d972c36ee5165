# QEMU 7.2 exits when its agent restarts in quick succession

**Open.** Hosts refuse that version by default.

**Found** by a test that upgraded agents through three releases, 1.3 s apart. QEMU printed `Failed to set msg fds` and `vhost VQ 0 ring restore failed: -22`, and exited.

**Reproduction.** Under fio, restart today's agent in a loop, with 0 to 120 ms between its start and the next restart. QEMU 7.2.22 exited within 50 restarts. 10.0.13 and 11.1.4 survived over 450 each, and fio verified its data.
Versions 8 and 9 were not tried.

**Cause,** not traced: probably a disconnect in the middle of the vhost-user handshake, which [QEMU before 9.1 handles badly](../../decisions/qemu-reconnect.md).

**Test.** `TestOldQEMUSurvivesRapidRestartsOfItsAgent` runs that loop for up to 300 restarts, and is expected to fail, as `old-qemu-exits-in-rapid-agent-restarts`. It hits that moment only by chance, in its first run at restart 71.
