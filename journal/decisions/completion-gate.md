# The completion gate

Suspend is inside the pause, and can arrive while a replay copies 128 MiB out of guest memory.

One mutex per device guards guest memory. Suspend sets a flag before it takes the mutex, and the holder checks the flag
after each request and each 32 KiB. It then abandons its work without cleanup: all state of a start is in one object,
which Suspend drops, so there is no work per request. Calls to storage and buffer allocation happen outside the mutex.

`BenchmarkSuspend/during-replay`, µs, three alternating runs on a 32-core VM with a load average above 100:

| Design | p50 | p99 |
|---|---|---|
| Flag first, batches of 512 KiB (chosen) | 13, 36, 23 | 168, 2155, 863 |
| Mutex only, batches of 512 KiB | 11, 999, 5 | 2212, 9624, 8849 |

The tails include preemption of the lock holder by the overloaded machine. At a load average of 85 the chosen design had
a p99 of 177, 153 and 301.

What did not work:

- A third variant, mutex only with one batch for the whole replay, gave a p50 of 29 to 35 µs in 20 samples. That says
  nothing: the benchmark suspends within 2 ms of the start, when that variant is most likely still allocating buffers
  outside the mutex.
- The guess that page faults on new buffers dominate the wait. Touching each page before taking the mutex gave a p50 of
  24, 18 and 13 µs against 23, 21 and 19, which is noise, so it was removed.

The sort of the logged requests at the beginning of a replay is the one step under the mutex that does not check the flag.

Start does no work per request beyond counting marks. It takes 5 to 19 µs, against 3.7 to 5.9 ms with the replay of 1,024
writes of 4 KiB, so the back end answers the front end first and replays on another goroutine.
