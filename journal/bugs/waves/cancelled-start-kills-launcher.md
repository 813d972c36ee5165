# A canceled start killed the launcher, which hid the host's guests

**Found by** a model tester of the fixes of `host confirm-down`, from an earlier tester's lead. Eight VMs got `vm start` or `vm migrate` together with `vm stop --force`, and the host had a new launcher within two rounds. After the agent's death, `host confirm-down` succeeded while an earlier guest ran, and `vm start` booted a second copy.

**Cause.** The end of a start's context killed the launcher at once, in case it was frozen. That was harmless until the launcher began to [answer for its children](frozen-host-is-confirmed-down.md).

**Fix.** A canceled start waits up to 1 s for the reply before it kills the launcher. The same script then kept its launcher for over 100 rounds.

**Rejected.** To return at once and leave the launcher its request would let a process start long after its caller has cleaned up.

**Cost.** A cancellation takes 1 s longer beside a frozen launcher. A launcher that misses that second, or the 5 s of any start, is still replaced, and its guests then go unnoticed.

**Test.** `TestCanceledStartKeepsTheHelper`.
