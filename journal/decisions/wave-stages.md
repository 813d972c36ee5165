# A wave widens in stages

## Problem

With a kernel that crashed under load, a default wave patched 8 of 8 hosts, lost 16 of 16 VMs and exited with 0. Patched hosts were the preferred destinations, and nothing counted lost VMs. Stages must stop that within 5% of the hosts, and a wave of 3,000 hosts must still end within an hour.

## Options

All figures are single runs of the real core in virtual time, with simulated hosts: 3,000 of 6,000 hosts, 15 equal VMs each, five-minute reboots, and log-normal pre-copies with a median of 20 s. A bad host crashes 60 s after its first VM arrives. The command is `go test ./internal/controller/core -run CompareStagings -wave-hosts 3000 -v -timeout 40m`.

| First stage | Health period | Stages | Duration | Every host crashes: hosts patched, VMs lost | One in ten |
|---|---|---|---|---|---|
| **1%** | **2 min** | 4 | 53 min | 30, 22 | 30, 2 |
| 1% | 10 s | 5 | 43 min | 30, 16 | 30, 21 |
| 5% | 2 min | 3 | 41 min | 150, 81 | 150, 10 |
| 20% | 2 min | 2 | 29 min | 600, 190 | 600, 29 |
| all | 2 min | 1 | 20 min | 3,000, 0 | 3,000, 0 |
| all | 10 s | 1 | 19 min | 2,565, 959 | 2,655, 83 |

The row without losses is the worst. Every VM had its destination before the first host returned, so the wave finished as a success and left 3,000 untested hosts in service. Such a wave now [ends with a canary](../bugs/waves/single-stage-succeeds-untested.md).

The 10 s period halts in the first stage only because the next stage takes longer to drain than the crash takes to come. By then that stage's VMs are on the bad hosts: 21 lost instead of 2. The default is 2 minutes.

## Canaries

The design had the whole next stage drain onto the last one as its proof. That puts the VMs of four hosts on each host with an untried kernel. Instead each patched host first gets one small VM from a queued host.

The first version started the canaries when the whole stage was back, and the next drain when all were proven. It took 60 min 20 s and lost 27 and 2 VMs: each stage waited for its slowest drain and then for its slowest canary. Now a canary starts when its host returns, and the next stage drains once more than half are proven, though it is still reported safe only after all are. Together these gave the 53 minutes; they were not measured separately.

## Wrong guesses

- "A crash shows as lost VMs." A host that hangs loses none until someone confirms it down. A patched host that is disconnected therefore stops all releases at once, and halts the wave after 30 s.
- "Every destination of the wave counts as touched." 45,000 moves reach much of the fleet, so ordinary hardware failures would halt waves. A host outside the wave counts only for a health period after a move.
- "Patched hosts should take all the VMs of the next stage." At four incoming migrations per host, 60 VMs take about 8 minutes per stage (computed, not run). The preference ends at 16 waiting VMs.

## Known weakness

A host that no VM can reach counts as proven, or a wave over empty hosts would go one at a time. If that is the whole first stage, the second is patched without evidence. The fleet benchmark showed this at 106 hosts, where the first stage is its one real host: 4 bad hosts were patched instead of 1.

## A reboot during the hook

A host that crashes during its hook, which then orders a reboot and exits, looks the same as a hook that reboots and waits.

| Option | Result |
|---|---|
| Run the hook again | Dropped on paper: it never ends for a hook that waits |
| Count no reboot during a hook, unless a flag says that the hook waits | Built, and withdrawn as the default: the release documents hooks that wait, and each would block its first stage. It remains as `--hook-reboots-late` |
| **A health period from the hook's end, and no scheduled shutdown on the machine** | The default. It covers `reboot` and `shutdown -r +N`, and misses `sleep 600; reboot` after a crash during the hook |
