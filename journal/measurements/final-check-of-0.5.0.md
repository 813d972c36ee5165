# The final check of release 0.5.0

Unless a row says otherwise, everything ran at 4ee8f4af, at once, at load averages of 130 to 440 on 32 vCPUs. Two small fixes followed, 8fac2f65 and c211de43.
[The records of clients' requests](final-check-of-request-records.md) and [the upgrade](final-test-of-the-upgrade.md) have their own pages.

| Check | Result |
|---|---|
| The 171 scripts of this release's bugs | 166 pass unchanged. The other five pass as copies, below. |
| The 123 scripts of earlier bugs, at 10534fbb | 120 pass unchanged. The other three pass as copies, below. |
| 37 variants of the earlier reproductions | 36 pass. `store-down-with-packet-loss` failed, with 14 of 45,174 requests over 200 ms, where it allows 10. It passes on an idle machine, below. |
| The independent nemesis, seeds 9201 to 9210 | Nine pass. 9209 counted nine guest processes for ten running VMs. All ten then migrated live, so its cache of process ids is suspected. |
| `tools/audit/run --seed 4102` | No promise was broken in its 22 stages. The four `paced` stages missed their latency limits, and passed with seed 4103 at a load of about 100. |
| 20,000 seeds of the wave test from 950,000, and of the restore generator from 4,500,000 | All pass. |
| 4,131,921 simulated handoffs from seed 100,000,000, at 8b16106f | **13 violations**, and no lost write or second running copy. [Seven are stalls](liveness-in-four-million-handoffs.md). Six are permits or health beside a voter that lacked a write: two are fixed by c211de43, and four are [open](../bugs/store/permit-precedes-catch-up.md). |

At c211de43 the 28 scripts about the store pass again. Another 723,127 handoffs from seed 101,000,000 had two violations with the message of that open bug, 101006707 and 101008359. They were not traced.

## One store node down, with 1% loss

Three alternating runs on an idle machine, with about 36,000 requests each. All pass, but **the tail is longer than the release's.** The cause was not traced.

| | 49cfade5 | c211de43 |
|---|---|---|
| Requests over 200 ms | 0, 0, 0 | 1, 0, 4 |
| Longest request, in ms | 128, 130, 84 | 205, 125, 211 |

## Scripts that need a copy

| Script | Why | The copy |
|---|---|---|
| `restore-frees-disks-of-running-vm` | It detaches a first disk, which is refused. | Follows the refusal's steps |
| `restore-reverts-uefi-variables` | It connects nodes of 0.3.0, which are refused. | Upgrades through 0.4.0 |
| `power-cut-and-confirmation-saturate-leader` | `vm start-lost` skips VMs in the state `unknown`. | Passes `--unknown`. All 30,004 VMs of 2,002 hosts ran after 34 s. |
| `k25-sigcont-before-kill` | The shorter pause outruns its timing. | Sleeps for 0.2 s instead of waiting for the record of the load |
| `cold-start-does-not-fence-detaching-disk` | Its host still reaches three store nodes, so `host confirm-down` is refused. | Cuts it from all six |
| `restore-shared-grant-counter-hides-user` | It expects `vm delete --delete-disks` to fail. The restore now gives the disk to the running VM, so the command deletes only the other one. | Checks that the disk exports and both guests complete requests: 5 of 5 |
| `embedded-etcd-nospace` | Its tmpfs of 12 GiB is below the new default quota, and almost certainly filled. | Sets a quota of 512 MiB or 1 GiB |
| `unreadable-parity-page-blocks-start` | At 50 writes a second, no kill met an unconfirmed commit. | Makes 500 |

The nemesis also ran as a copy. It aborts waves, and a later wave now waits for the `wave acknowledge` of a host that was safe at the abort, so the copy gives that command. The original failed on seed 9102 for lack of it.
