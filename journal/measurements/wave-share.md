# What a wave adds on separate machines

**The question:** when 134 hosts are emptied at once, how many requests over 200 ms, and how much pause, does the wave itself add?
[The earlier run](time-breakdown.md) had 1.1% of its requests over 200 ms and no control run, so they could have been the machines'.
One machine cannot answer this: its agents share no link, and 2,010 guests with 509 GiB do not fit it.

The smallest cluster that answers it is that of `scenarios/machines/evacuation.yaml`: a machine for each of 268 hosts, 12 store nodes, 3 controllers and the benchmark. No machine is left out.
It is used twice, before the speed changes and after them, each time with control runs on the same machines.
