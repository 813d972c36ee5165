# A test of the stamp, the frozen source, the frozen agent and the wait for voters

A model tester that had not written these changes ran them as separate processes, on QEMU 11.1 under emulation and a busy machine.

**Found.** [An overwritten stamp](../bugs/libvirt/guest-overwrites-stamp.md), [a late lease](../bugs/libvirt/late-lease-strands-source.md) and [a proxy before a dead host](../bugs/controller/proxy-blocks-host-confirmation.md).
Also, an image that an upgraded host saves within milliseconds of a resume has an older id in its XML, so an agent or a leader of 0.4.0 refuses it. Upgraded ones restore it.

**Held.**

- `save --xml` and the refusal of an older image on `pc` and `q35`, with SeaBIOS, OVMF and SMM, with and without VGA, with NUMA cells, file memory and sparse images: after migrations, agent kills, resets and a kexec.
- Images and migrations between 0.4.0 and new hosts under both leaders, and a rolling upgrade with saved domains.
- A frozen source with a polled monitor, an abort, a reload, and kills of its agent, its libvirtd and the destination's QEMU. With the late lease fixed, 48 freezes of the destination's agent for 12 s.
- `host confirm-down` refuses a frozen agent of either release in 2 s, and passes once it is killed or without power.
- 30 exports right after restarts of the store nodes took at most 3.4 s.
- All 18 earlier scripts on libvirt. Three races ran five times.
- Ten runs on 2 busy cores of each new or changed process test, the changed save faults and `membership.txtar` included. The systemd test passed once.

**Scripts with `confirm-down`.** The refusal of a frozen agent stopped none. Eight pass unchanged. Four stop at earlier changes:

| Script | Step that its copy needs |
|---|---|
| `cold-start-does-not-fence-detaching-disk` | Cut the host off from all store nodes. It then passes. |
| `restored-confirmation-calls-host-safe`, `restore-replaced-host-kills-vm` | `tools/confirm-records.py`. They then pass. |
| `power-cut-and-confirmation-saturate-leader` | `vm start-lost --unknown`. It then passes with 200 hosts. |

**Changed tests.** Those of saves, the released source, confirmations, the hook under systemd and stored data are as strict as before. The audit no longer thaws a wrongly confirmed agent, and `TestWronglyConfirmedHostIsFencedAndStopsItsVM` still has a live one. The audit was not run.

**Leads.** `host confirm-down` passed an agent that answers the leader's handshake but cannot connect out, which is [fixed](../bugs/waves/frozen-host-is-confirmed-down.md). Huge pages, KVM, AppArmor and guests other than Linux were not tried with the stamp.
