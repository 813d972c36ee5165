# A guest that was adopted while suspended took no console input

**Found by** a tester (a model) of the clients, on QEMU 7.2. After an agent restart and a wake-up by the guest's RTC, `vm console --interactive` hung.

**Cause.** An adoption took only a running guest for one that had resumed. Before 9.0, QEMU ignores `stop` and `cont` for a suspended guest, so no `RESUME` event followed. The same flag is the proof that a guest has never run.

**Fix.** A suspended guest counts as resumed.

**Test.** `TestGuestThatIsAdoptedWhileSuspendedTakesInputAfterItsWakeUp`.
