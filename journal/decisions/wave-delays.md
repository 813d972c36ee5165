# Which delays count against a wave

## Problem

A wave passed budgets of 0 while 1,005 disk requests took over 200 ms, and while a throttle of 99% made `SELECT 1` take 3.1 s.
The I/O budget only saw *stalls*, in which no request completes, and pre-copy on a shared link delays a few percent of the requests
while the rest flow. Nothing read the throttle.

## Options for slow requests

None was measured against another; these are arguments.

| Option | Verdict |
|---|---|
| Count every request over 200 ms | Storage at 250 ms would halt every wave, although the wave adds nothing. |
| Compare with the VM's requests since its last migration | That can be weeks, which hide a brownout of a minute. |
| Compare with the last seconds | In a drain those contain the previous VM's pre-copy, so the harm becomes its own baseline. |
| Compare with the last 10 s in which the host had no migration | Shipped. The baseline travels in Prepare, since a destination in a wave may never be quiet. |

The baseline takes the most recent run of samples with the largest slow share, so a brownout counts after half a second. It explains twice
its share plus three standard deviations, because overlapping requests make slow ones arrive in bursts.

Pre-copy also delays the VMs that do not migrate. Each host adds their unexplained requests to one of its open attempts, so that concurrent attempts count none twice.

## Options for throttling

Any throttling stops a guest for over 100 ms in total, so the pause limit cannot judge it. A budget of its own would leave `--pause-budget 0` passing.
An attempt counts against the pause budget if it stops its guest for more than `--throttle-limit` of the time. The default is 50%, where a request takes twice as long.

## What it costs

- Each agent visits its VMs twice a second.
- Storage that becomes slow in the middle of a drain is attributed to the wave.
- A VM for which over half of the requests were slow already can only count by its stall.
- Other VMs' requests in the last half second of an attempt, and on the destination of a failed one, are not counted.

## A wrong guess

The first test of throttling used a guest of 8 MiB, which was never throttled. Its I/O buffers took three quarters of its memory, and the rest fitted the pause.

## The tests on e5a5bb6

`TestSlowRequestsInPrecopyHaltAWave` and `TestHeavyThrottlingHaltsAWave`, copied into that release's `test/ownership`, both fail there: the wave reports its host safe within budgets of 0.
