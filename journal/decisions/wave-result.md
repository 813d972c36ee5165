# The result of a wave

**Problem.** A wave succeeded unless something objected. The exit code, the state, the HTML report and the drain each had their own rule, and testers found nine ways in which a wave or drain exited with 0 after harm.

**Choice.** `Wave.ListProblems` and `Drain.ListProblems` derive the result from the API's message, and all outputs use them. What the message cannot show (open attempts, VMs that still stall, suspects, done hosts that take no VM, a proof that timed out) is computed once, at the end, and stored.

| Option | Result |
|---|---|
| Only the leader computes the list | A 0.4.0 leader sends none, so a wave that upgrades the controllers would succeed whatever happened. |
| Compute it at each query | A later drain of a patched host would change the result of an ended wave. |
| Fail every wave without a proof | A wave over empty hosts or store nodes could never succeed. It reports `is_unproven` instead. |
| Halt at the failure of the last host | There is nothing left to protect, and the wave would need an abort. It finishes with its problem. |

**Test.** `TestWaveResultUnderRandomOperations` runs one or two waves and a drain, on shared machines too, with notices, operators' commands and a failover at a random step. Odd seeds add faults and five kinds of bad patch. A success is compared with the simulated hosts, and a seed without faults must succeed.

It found three bugs that no tester had:

- An attempt that `vm reboot` cancelled counted against its patched destination, which failed a healthy host.
- The final proofs of two waves took one VM from each other until they timed out.
- A `vm reboot` of a VM whose patched host had just crashed hid the loss, and the wave succeeded (`TestRebootOfAVMDoesNotHideTheCrashOfItsHost`).

Seeds 200,000 to 219,999 pass, in 14 minutes of CPU time. The 20,000 before them had two failures, both of the model: a fault's timer started a host before its patch was applied.
The model also needs an attempt timeout, as the product has: after a resume, an attempt whose destination never holds its disks keeps its wave running until `--attempt-timeout`, an hour by default.
