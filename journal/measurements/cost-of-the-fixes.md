# What the fixes cost

Release 1396873 and commit 67eb6f4 ran alternately, three times each, under the [conditions](published-one-machine.md#conditions) of the published figures. Every run was valid and had no violation. Times are in milliseconds.

| Measurement | 1396873 | 67eb6f4 |
|---|---|---|
| `paced.yaml`, pause p50 | 1.01, 0.99, 0.95 | 1.24, 1.00, 1.00 |
| pause p99 | 2.3, 2.3, 2.0 | 4.4, 2.8, 1.9 |
| I/O stall p99 | 12.8, 10.7, 10.5 | 18.0, 12.8, 12.8 |
| `brownout.yaml`, pause p50 | 0.96, 1.02, 0.97 | 1.13, 1.15, 1.09 |
| pause p99 | 1.7, 1.9, 1.9 | 2.1, 2.0, 2.6 |
| `store-write.yaml`, 1,000 IOPS | 194, 196, 201 | 202, 193, 206 |
| `store-read.yaml`, 1,000 IOPS | 442, 447, 475 | 452, 448, 475 |
| `tools/store-disk.sh depth1` on ext4, p50 | 0.69, 0.76, 0.66 | 1.08, 1.01, 0.97 |
| p99 | 1.5, 1.6, 1.1 | 1.9, 1.9, 1.7 |
| Seconds that the vCPUs waited for their host | 52, 16, 5 | 87, 14, 5 |

The second `fdatasync` costs a lone write on a disk 0.3 ms, or 46%. Throughput on tmpfs, where a sync is free, is unchanged. The median pause is up to 0.15 ms longer. The medians of the p99 pauses are above the release's range, and those of `paced.yaml` follow the vCPUs' wait, so three runs do not separate the two.

## Linux guests, and throughput on a disk

These ran in the same way on another such machine, whose memory had not been written beforehand. `real/echo.yaml` had 70 migrations per run, and `tools/store-disk.sh` had `DURATION=5s`. No run had a violation or lost a datagram.

| Measurement | 1396873 | 22a87c3 |
|---|---|---|
| `echo.yaml`, pause p50 | 12.9, 11.4, 11.5 | 17.2, 16.3, 17.1 |
| longest pause | 19.0, 13.8, 14.8 | 23.3, 19.8, 20.5 |
| guest gap p50 | 55, 42, 49 | 55, 54, 55 |
| migrations with a request over 200 ms | 5, 1, 1 | 2, 2, 0 |
| `peak`, 1,000 writes of 4 KiB a second | 28.0, 34.5, 30.4 | 35.5, 34.9, 36.7 |
| `sequential`, MiB/s | 126, 478, 566 | 163, 219, 168 |
| Seconds that the vCPUs waited for their host | 60, 1, 1 | 1, 1, 1 |

The pause of this TCG guest is about 5 ms longer, and its clients time out no more often. Sequential writes had about a third of the release's median here, although one run of the release was slower still. A second comparison, with 10 s per run after a warm-up, did not repeat that: 134, 322 and 232 MiB/s for the release, and 209, 246 and 362 for 6d181a0. The runs vary too much to show a cost.

## The storm

[Three runs](published-one-machine.md#storm) on an idle machine did not hang. They were not alternated with the release, so their longer I/O stalls are not attributed. These were the runs of commit 8dca126:

| Run | Outcome, with a timeout of 70 s for the whole run |
|---|---|
| 1 | **No report.** The wave took 48 s and one attempt failed. |
| 2 | **No report.** All 2,010 handoffs were still open. |
| 3 | **Invalid:** the pauses began 265 ms apart, and the limit is 100. At most 91 VMs were paused at once. The wave took 38 s, with a pause p99 of 10.6 and an I/O stall p99 of 1,178. |

A further run, of commit `38588f9` on another such machine and with a longer timeout, was **invalid** too. Its wave took 66 s, 151 of 2,161 attempts failed, and the pause p99 was **259**.
