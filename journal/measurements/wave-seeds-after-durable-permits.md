# The random wave test after durable permits

`go test -tags testhooks ./internal/controller/core/wave -timeout 0 -run WaveResultUnder -first-seed N -seeds 10000` takes 0.034 s of CPU time per seed.

| Seeds | Commit | Result |
|---|---|---|
| 910,000 to 929,999 | eeb23832 | All pass. |
| 930,000 to 949,999 | a0bc8d33 | 937,980 fails, also on 09da26d2. |

That seed has no wrong exit code and no harmed VM. The harness's check that a second reconciliation changes nothing fails. A `vm reboot` waits for a new leader's hosts, the leader enables scheduling by a timer and without a write,
and `RequeueUnplacedVMs` queues the VM after its short delay. The check runs within that delay. It restarts its idle time at the end of the warm-up, but not at this earlier step. Without the check the VM starts by itself.

A second model tester confirmed that and corrected the harness. Before its check, it now also reconciles the VMs whose retry is already scheduled, as it did for scheduled polls. No delay or limit has changed, and the seed passes.
With the call of `RequeueUnplacedVMs` removed from `enableScheduling`, which is a real lost wake-up, the same seed still fails with the same three messages.
