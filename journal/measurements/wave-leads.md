# Leads about waves and VMs that needed no change

**Found by** testers (models), from the code and from random runs. The answers come from another model.

- **A claim whose reply is lost just before `wave abort` leaves an open hook that never ran: true, and safe.** The leader cannot tell that from a hook whose runner died, and repeating the answer would start a hook after the abort. The host names the acknowledgement that ends the wait: `TestClaimWhoseReplyIsLostBeforeAnAbortNamesItsRemedy`.
- **A guest process existed once just after `vm stop --force`.** It repeats if the destination's agent is frozen in a pre-copy that is then cancelled, and the process ends at the thaw. The stop waits for the owner's copy and for an open attempt, but not for the incoming copy of a cancelled one. That copy cannot run, since its source sent no Commit, and its host is not safe until it has exited. A wait for it would let a disconnected destination block the stop.
- **`vm create` without `--pool` blames free memory: refuted.** The error names the pool: `TestVMWithoutAPoolIsRefusedForThatCauseOnPooledHosts`.
- **A `--no-reboot` wave drops an earlier wave's pending reboot: refuted by the code.** Its health check waits for that reboot.
