# A halted wave finished by itself, and exited with 0

**Found by** the model tester of waves. A patched host died with its VM while the wave's last host was in its health check.

**Cause.** A wave ended with its last host, and an ended wave was shown as finished whatever its state.

**Fix.** A halted wave stays open, and a suspect is in [one list of problems](../../decisions/wave-result.md). The reason of a halt that 0.4.0 has ended counts too.

**Cost.** Such a wave needs `wave resume` or `wave abort`.

**Test.** `TestHaltedWaveWithoutHostsStaysHalted`.
