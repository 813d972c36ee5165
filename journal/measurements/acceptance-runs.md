# Acceptance runs

These are the raw results behind [the published figures](../../docs/performance.md), on an otherwise idle VM with 32 AMD EPYC vCPUs, after `tools/warm_memory.py 100`.
Every node and stand-in guest was a real process. No run is left out.

A line is the output of `tools/summarize-report.py`: `s` is the measured interval, `pause` is p50/p99/max in ms, `sent` is `max_sent_ratio`, and `cpu` is the hosts' and the store's CPU seconds.
`n` is completed/attempted handoffs, `req` the requests, `err` the guests' I/O errors, `spread` the spread of the pauses' starts in ms, and `us` the store's CPU time per request in µs.
"Withheld" is the time that the vCPUs waited for the hypervisor during a whole repeat, beside the CPU time used. From about 5% on, a repeat counts as disturbed.

## c9a7cf3 against release e5a5bb6

The two alternated. `tools/warm_memory.py 90` ran before each `full-host`.

```
e5a5bb6, repeat 1: 131 s withheld, 2,704 s used (disturbed)
paced: valid violations=0 s=23.9 pause=1.3/3.7/6.5 stall99=16 over200=0 iops=33466 sent=1.1 cpu=148+181 n=321/321 req=800756 err=0
brownout: valid violations=0 s=29.9 pause=1.1/1.8/2.2 stall99=150 over200=4 iops=12103 sent=1.1 cpu=78+113 n=126/126 req=362001 err=0
full-host: valid violations=0 s=33.6 pause=1.2/1.8/1.8 stall99=7 over200=0 iops=5989 sent=1.1 cpu=214+114 n=15/15 req=201021 err=0
storm-large-disks: INVALID(spread) violations=0 s=18.4 pause=5.5/12.4/19.6 stall99=515 over200=8951 iops=15371 sent=1.4 cpu=156+206 n=1020/1020 req=283229 err=0 spread=243

c9a7cf3, repeat 1: 39 s withheld, 5,018 s used
paced: valid violations=0 s=19.3 pause=1.0/1.8/2.0 stall99=10 over200=0 iops=33436 sent=1.0 cpu=140+129 n=321/321 req=644746 err=0
brownout: valid violations=0 s=29.4 pause=1.0/1.5/1.6 stall99=147 over200=4 iops=12103 sent=1.0 cpu=76+70 n=126/126 req=355390 err=0
full-host: valid violations=0 s=5.0 pause=1.1/1.7/1.7 stall99=24 over200=0 iops=6058 sent=1.0 cpu=100+12 n=15/15 req=30122 err=0
storm-large-disks: valid violations=0 s=21.1 pause=11.2/22.5/23.9 stall99=37 over200=0 iops=15275 sent=1.3 cpu=155+139 n=1020/1020 req=322794 err=0 spread=17
store-write control: valid violations=0 s=4.0 stall99=6 over200=0 iops=212777 cpu=26+54 req=851147 err=0 us=63.2
store-read control: valid violations=0 s=4.0 stall99=5 over200=0 iops=535359 cpu=34+44 req=2141462 err=0 us=20.5
host-full-queues: valid violations=0 s=78.9 pause=2.0/3.9/5.1 stall99=38 over200=149276 iops=111994 sent=13.7 cpu=601+1010 n=120/120 req=8839101 err=0 spread=1
storm-large-disks control: valid violations=0 s=10.0 stall99=14 over200=0 iops=15405 cpu=38+56 req=154054 err=0

e5a5bb6, repeat 2: 5 s withheld, 2,558 s used
paced: valid violations=0 s=20.2 pause=0.9/1.7/1.9 stall99=10 over200=0 iops=33608 sent=1.0 cpu=136+172 n=321/321 req=678433 err=0
brownout: valid violations=0 s=29.8 pause=1.0/1.6/1.7 stall99=148 over200=4 iops=12103 sent=1.1 cpu=72+103 n=126/126 req=360274 err=0
full-host: valid violations=0 s=31.6 pause=1.0/2.2/2.2 stall99=10 over200=0 iops=5987 sent=1.1 cpu=191+103 n=15/15 req=189075 err=0
storm-large-disks: INVALID(spread) violations=0 s=17.1 pause=5.8/14.1/25.3 stall99=483 over200=9705 iops=15370 sent=1.4 cpu=146+194 n=1020/1020 req=262883 err=0 spread=181

c9a7cf3, repeat 2: 20 s withheld, 4,918 s used
paced: valid violations=0 s=19.0 pause=0.9/1.8/2.5 stall99=13 over200=0 iops=33441 sent=1.0 cpu=140+127 n=321/321 req=634806 err=0
brownout: valid violations=0 s=29.3 pause=1.0/1.8/1.8 stall99=147 over200=4 iops=12101 sent=1.0 cpu=73+70 n=126/126 req=354112 err=0
full-host: valid violations=0 s=4.8 pause=1.1/2.2/2.2 stall99=20 over200=0 iops=6067 sent=1.0 cpu=101+12 n=15/15 req=29257 err=0
storm-large-disks: valid violations=0 s=21.2 pause=11.9/23.6/25.6 stall99=44 over200=0 iops=15258 sent=1.2 cpu=156+137 n=1020/1020 req=323490 err=0 spread=21
store-write control: valid violations=0 s=4.0 stall99=6 over200=0 iops=228563 cpu=27+55 req=914256 err=0 us=60.2
store-read control: valid violations=0 s=4.0 stall99=5 over200=0 iops=564177 cpu=35+46 req=2257302 err=0 us=20.5
host-full-queues: valid violations=0 s=78.9 pause=1.9/4.3/4.4 stall99=51 over200=149249 iops=112443 sent=13.7 cpu=623+1019 n=120/120 req=8868398 err=0 spread=2
host-full-queues control: valid violations=0 s=10.0 stall99=6 over200=16672 iops=113522 cpu=77+131 req=1135281 err=0

e5a5bb6, repeat 3: 5 s withheld, 2,571 s used
paced: valid violations=0 s=20.0 pause=1.0/1.7/2.2 stall99=9 over200=0 iops=33573 sent=1.0 cpu=143+178 n=321/321 req=672609 err=0
brownout: valid violations=0 s=30.0 pause=1.0/1.8/2.0 stall99=147 over200=4 iops=12102 sent=1.1 cpu=74+106 n=126/126 req=362649 err=0
full-host: valid violations=0 s=31.2 pause=1.0/1.4/1.4 stall99=11 over200=0 iops=5990 sent=1.1 cpu=186+100 n=15/15 req=187127 err=0
storm-large-disks: INVALID(spread) violations=0 s=17.1 pause=5.3/14.9/19.5 stall99=473 over200=6398 iops=15488 sent=1.4 cpu=148+193 n=1020/1020 req=265681 err=0 spread=233

c9a7cf3, repeat 3: 6 s withheld, 4,583 s used
paced: valid violations=0 s=18.4 pause=0.9/1.7/2.2 stall99=9 over200=0 iops=33573 sent=1.0 cpu=137+124 n=321/321 req=618143 err=0
brownout: valid violations=0 s=29.2 pause=1.0/2.4/2.5 stall99=148 over200=4 iops=12100 sent=1.0 cpu=71+69 n=126/126 req=353880 err=0
full-host: valid violations=0 s=4.7 pause=1.0/1.7/1.7 stall99=23 over200=0 iops=6067 sent=1.0 cpu=100+11 n=15/15 req=28450 err=0
storm-large-disks: valid violations=0 s=21.2 pause=11.5/22.9/24.4 stall99=37 over200=0 iops=15260 sent=1.2 cpu=153+138 n=1020/1020 req=322984 err=0 spread=20
store-write control: valid violations=0 s=4.0 stall99=15 over200=0 iops=247432 cpu=27+54 req=989939 err=0 us=55.1
store-read control: valid violations=0 s=4.0 stall99=4 over200=0 iops=595774 cpu=36+47 req=2383459 err=0 us=19.6
host-full-queues: valid violations=0 s=78.9 pause=2.0/3.4/3.6 stall99=57 over200=147610 iops=112680 sent=13.8 cpu=637+1027 n=120/120 req=8888270 err=0 spread=1
```

Two figures are worse than the release's: the I/O stall of `full-host`, and the pause of `storm-large-disks`, where the release's pauses did not start together.

## bb66665 alone

This was another VM of the same kind. `dbstall99` is the I/O stall p99 of the group `database`, and `commit99` the request latency p99 of `commit-log`.
The withheld time is known only for a whole repeat, so it does not show whether the invalid `storm-mixed` was disturbed.

```
repeat 1: 87 s withheld, 8,398 s used
storm-mixed: INVALID(spread) violations=0 s=51.2 pause=47.7/82.9/90.8 stall99=4421 over200=2205089 iops=55429 sent=3.4 cpu=744+518 n=2010/2011 err=0 spread=287 dbstall99=4025
noisy-neighbour: valid violations=0 s=5.2 pause=1.3/7.6/7.6 stall99=74 over200=9737 iops=5502 sent=2.0 cpu=62+58 n=41/41 err=0 commit99=11.7
storm-full: valid violations=0 s=128.8 pause=54.0/100.6/131.2 stall99=1548 over200=10269277 iops=79753 sent=3.5 cpu=1585+1522 n=2010/2021 err=0 spread=71

repeat 2: 5 s withheld, 4,814 s used
storm-mixed: valid violations=0 s=42.7 pause=41.5/74.1/78.9 stall99=1981 over200=632027 iops=58220 sent=2.6 cpu=620+417 n=2010/2010 err=0 spread=39 dbstall99=1741
noisy-neighbour: valid violations=0 s=5.1 pause=1.3/5.4/5.4 stall99=84 over200=9447 iops=5719 sent=1.8 cpu=62+57 n=41/41 err=0 commit99=11.4

repeat 3: 3 s withheld, 4,364 s used
storm-mixed: valid violations=0 s=42.1 pause=42.7/76.5/84.5 stall99=1851 over200=535809 iops=58186 sent=2.5 cpu=608+406 n=2010/2010 err=0 spread=31 dbstall99=1603
noisy-neighbour: valid violations=0 s=5.4 pause=1.3/5.4/5.4 stall99=55 over200=9765 iops=5607 sent=2.6 cpu=64+62 n=41/41 err=0 commit99=11.3
```

Repeat 2 also ran four stages of `tools/audit/run`, which all passed.

| Stage | Requests | Pause p99, ms | Rebuilt replicas | Longest request, ms |
|---|---|---|---|---|
| `paced-kill` | 939,696 | 1.7 | 121 | 50 |
| `paced-pause` | 951,729 | 1.8 | 121 | 59 |
| `paced-wipe` | 960,047 | 1.9 | 120 | 50 |
| `paced-removal` | 941,722 | 2.0 | Not recorded | Not recorded |

Repeat 3 also ran `tools/databasebench --cases 'select-1|echo' --systems drainless`, both cases at once, with Linux guests under TCG. Distributions are p50/p99/max.

```
select-1: valid violations=0 n=100/100 guest_io_errors=0 client_timeouts=0 client_resets=0 pause_ms=18/22/23 client_longest_request_ms=104/134/137
echo: valid violations=0 n=200/200 guest_io_errors=0 client_timeouts=0 client_resets=0 datagrams_lost=0 pause_ms=14/18/39 guest_gap_ms=48/80/88 client_longest_request_ms=99/162/170
```

## 788f740 against release e5a5bb6

This was a third VM. 788f740 has the same programs as bb66665. No repeat had more than 4 s withheld.

```
e5a5bb6 noisy-neighbour: valid violations=0 s=38.7 pause=1.3/9.6/9.6 stall99=105 over200=72914 iops=6332 sent=7.9 cpu=406+455 n=41/41 err=0 commit99=8.8
788f740 noisy-neighbour: valid violations=0 s=5.9 pause=1.4/5.6/5.6 stall99=91 over200=10015 iops=5053 sent=2.0 cpu=71+69 n=41/41 err=0 commit99=12.4
e5a5bb6 noisy-neighbour: valid violations=0 s=32.5 pause=1.3/15.4/15.4 stall99=75 over200=59004 iops=6007 sent=5.0 cpu=348+386 n=41/41 err=0 commit99=9.1
788f740 noisy-neighbour: valid violations=0 s=5.2 pause=1.3/5.0/5.0 stall99=82 over200=9074 iops=5210 sent=2.0 cpu=63+61 n=41/41 err=0 commit99=11.9
788f740 storm-full: valid violations=0 s=121.4 pause=53.9/95.7/99.4 stall99=1200 over200=10084440 iops=83066 sent=3.5 cpu=1467+1419 n=2010/2013 err=0 spread=57
e5a5bb6 noisy-neighbour: valid violations=0 s=34.9 pause=1.3/8.7/8.7 stall99=55 over200=66747 iops=6300 sent=6.0 cpu=368+414 n=41/41 err=0 commit99=8.9
788f740 noisy-neighbour: valid violations=0 s=6.0 pause=1.4/6.3/6.3 stall99=82 over200=11198 iops=5507 sent=2.3 cpu=73+71 n=41/41 err=0 commit99=11.5
788f740 storm-full: valid violations=0 s=116.6 pause=53.3/99.7/106.9 stall99=1373 over200=10374173 iops=88978 sent=3.4 cpu=1388+1340 n=2010/2023 err=0 spread=75
```

During the wave of `noisy-neighbour`, the commit latency is about 3 ms higher than the release's and the IOPS are about 15% lower. The wave is about six times shorter. The cause was not profiled.

## The remaining scenarios, at 36649c1

`wave` ran on another VM of 32 vCPUs that ran nothing else. The others ran once each on 24 cores of a busy machine, so only their verdicts count.

```
wave: valid violations=0 s=1039.3 pause=1.2/6.8/40.3 stall99=513 iops=129596 sent=2.1 cpu=10623+10301 n=45045/45045 err=0
crashes: valid violations=0 s=196.6 pause=1.4/2.8/4.0 stall99=988 over200=135873 iops=15068 sent=1.2 cpu=393+563
large-vm: valid violations=0 s=15.8 pause=1.3/4.5/4.5 stall99=62 over200=0 iops=11205 sent=1.2 cpu=80+46
late-writes: valid violations=0 s=17.8 pause=1.9/5.3/5.3 stall99=1252 over200=36890 iops=13512 sent=1.7 cpu=30+38
slow-tail: valid violations=0 s=48.3 pause=1.5/3.4/5.3 stall99=79 over200=140044 iops=45511 sent=2.1 cpu=129+233
```

An earlier run of `wave`, of ef61150 on another machine, took 810 s with a pause p99 of 4.7 ms. The two were not compared on one machine.

The simulation passed 4,132,025 handoffs at that commit, on the seeds from 970000000. `throttle-freezes-busy-guest` passed three further runs at a load average under 20, with a longest silence of 130, 152 and 98 ms.
