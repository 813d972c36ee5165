# A test of the fixes to waves

A model that had not written the fixes ran them as separate processes on one busy machine. Guests were stand-ins, and idle QEMU guests where they had NICs.

**Found and fixed:** [a repeated acknowledgement](../bugs/waves/repeated-acknowledgement-cancels-reboot.md), [a late retry](../bugs/waves/retried-wave-skips-final-proof.md) and [an old stall](../bugs/waves/agent-restart-repeats-old-stall.md).

**What held.**

- The 35 earlier reproductions, once each. The README's cluster commands, the tutorial (with `--max-pause 1s`) and the demo.
- About 490 healthy waves and drains, often two at once, beside reboots, moves and deletions of VMs, and restarts of agents and leaders. All exited with 0. About 85 were in clusters that began on 0.4.0 and were upgraded meanwhile.
- 76 restores among 73 hooks, with aborts, retries and uncordons. No host got a guest or a second hook before its reboot. A permit also survived a restore on an agent of 0.4.0.
- `host confirm-down` was refused for a host that was cut off from the controllers: with an idle guest, with one reachable store node, and after restarts of each role. It took 6.5 s after a power loss.
- `vm reboot` in a full pool, beside `vm create` and as twelve concurrent commands.
- Waves and drains with NICs, also with isolated bridges, a failed source uplink and agents of 0.4.0.

**Changed tests.** The altered ones of `core`, `core/machine`, `core/wave`, `core/networks`, `test/waves`, `test/handoff` and `TestDeploymentPage` are as strict as before.

**A cost.** A healthy patched host fails its check if every peer in service has a broken network and the healthy ones are cordoned. 0.4.0 passed it.

**Leads, not reproduced.**

- `hasLostItsMemory` compares a VM's current size, so a VM that grows during the patch may fail its former host.
- `failWaveHost` halts at exactly half of a stage, which a stage that shrinks may skip.
- A host that a restore has cordoned stays so after its next patch, until `host uncordon`. That was seen once, and is the safe side.
- A runner that reports its silent hook as running again, and then as ended, makes an operator's late plain acknowledgement mean `--no-reboot`.
- `host confirm-down` asks no store node about a host whose VMs restored records lack.
- Libvirt domains in a final proof were not tried.

**Later.** The first, second, fourth and fifth lead were each shown by a test, and fixed: [the grown VM](../bugs/waves/grown-vm-fails-former-host.md), [the stage](../bugs/waves/shrunk-stage-does-not-halt.md), [the runner](../bugs/waves/repeated-acknowledgement-cancels-reboot.md) and [`confirm-down`](../bugs/waves/k9-confirm-down-of-running-host.md).
The cost [is smaller now](../bugs/network/patched-hosts-verify-each-other.md). The third lead stays: after a restore, nothing tells an operator's cordon from a wave's.
