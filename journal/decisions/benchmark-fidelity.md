# Making the benchmark measure and judge the product

## Which programs run

Every run had the fault injector on each link and the replicas' recorder on each write, and from 128 hosts on the cluster
set nice values and `GOMAXPROCS=1` that no report showed. The injector is simply off when a scenario needs none. The
recorder was the question, since `stale_write_accepted` is judged from its records.

| Option | Cost |
|---|---|
| Link the recorder into `drainless-store` | Test code in every store node, and a record per write in the headline figures |
| Always use the store's test build | The published figures are not the product's |
| Record only with a fault, a latency or `--history` (chosen) | Other runs catch a stale write only if a guest reads it |

Late writes are provoked by latency and faults, so the runs that can show them still record. The nice values are gone,
and `GOMAXPROCS` is in the report.

## Exemptions

Any two store nodes down at any time of an attempt exempted it. A run whose p99 was 520 ms could report 0.

- **The pause** is the guest's own record. The source's account is lost when the source is killed.
- **The replicas** come from their records. The API has only the union over a disk's segments, and only for the present.
- **A refusal** has no timestamp of its own, only the controller's receipt. A frozen or killed source reports after its
  fault has ended, so the rule allows 250 ms, and counts an agent's death at any time. An outage of all controllers
  can still delay the receipt, which errs towards an invalid run.

Two tests expected a fault at `commit` to exempt its attempt, and failed. Half of those faults fire on the destination,
after the guest has resumed, so the new verdict is right. `crashes.yaml` stayed valid in one run on a busy machine: 195 of
474 attempts were exempt, and the pause p99 was 2.4 ms without them and 2,005 ms with them.

## Phase faults

Each attempt asked the benchmark at each phase whether it was the Nth. On 176 machines that raised the median commit
from 3 to 45 ms. Counting per host would change what `every` means. Arming all hosts just before the Nth attempt would hold
every pause of a storm. The attempts are now chosen at `prepare`, before the copy, and the others report their phases without
waiting. With several attempts open, the Nth is the Nth to start. The gain on separate machines was not measured.

## Checks that had been relaxed

| Check | Now |
|---|---|
| Tests ignored two invalid reasons by substring | They set `wave.max_pause` and require a valid run. The two that depend on speed assert exactly when a run is invalid. |
| No new socket in the best of ten pauses | In each of ten pauses that are shorter than the retry interval. |
| `TestDowntime` only logged | `TestGuestGapIsIndependentOfStorageLatency`, with plain QEMU as its control. |
| 02107fd skipped attempts whose barrier a failover forgot | Their barrier is inferred from their start times. |
| babd35f ended slow routes before the reads that follow a store rollback | The disk is also read before they end. The wait stays, since it only keeps the next fault from losing a second replica. |
| 2b72ea9 checked descriptors 3 to 9 only | All are checked. Its other changes follow from the guest's new parent process. |
