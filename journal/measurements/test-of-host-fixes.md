# The test of the fixes of `host confirm-down` and of reboot permits

A tester (a model) who had not written them ran the daemons as separate processes for 30 minutes, on four CPUs of a busy machine. All guests were stand-ins.

**Found and fixed.** Two finds let a false confirmation pass, after which a VM ran twice: [a revoked agent](../bugs/waves/revoked-agent-hides-guests.md) and [a canceled start](../bugs/waves/cancelled-start-kills-launcher.md).
The third is [a hook whose end was refused](../bugs/waves/failover-refuses-adopted-hook.md). The tester wrote the fixes, and no other tester has had them.

| What ran | Result |
|---|---|
| Eight dead hosts: plain, with a dual-stack or unresolvable name, revoked, replaced with the old or a new certificate, and with another host's agent or launcher at the address | Each was confirmed within 2 s and its VM started, before and after these fixes. A cluster with nodes of 0.4.0 passed before them. |
| Five waves whose patch was the upgrade from 0.4.0 | Each exited with 0. |
| Ten runs of waves over hosts, store nodes and controllers, a restore, and the waves again; some beside 0.4.0, with failovers or with crashes during hooks | Every wave exited with 0, no ended permit returned, and `check` found nothing. |
| Eight restores during the hook of a host, a store node or a controller, some with a reboot or a failover | The permit stayed, and no second machine of the quorum got a hook. Three showed the refused end. |
| The 35 earlier scripts on waves, before these fixes, and seven on confirmations and removed controllers, after them | All passed. |

**Changed tests.** The two expected failures of `machine/restore_test.go` became assertions that are at least as strict. The other changes only add assertions.

**Leads, only read.** A launcher that is replaced after 5 s without a reply still hides its guests. A state directory that moves to a new cluster with an open permit cordons its host there.

**Not tested.** QEMU and libvirt guests, systemd's `StateDirectory` itself, an external etcd, and a dead address that drops packets.
