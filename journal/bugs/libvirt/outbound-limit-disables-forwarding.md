# A limit of a NIC's output turned frame forwarding off

**Found by** a model tester of the clients, in 0.4.0 too. libvirt's `<bandwidth><outbound>` gives a tap the qdisc `ingress`. Each migration then lost the frames of its pause, and the log blamed a missing kernel module. A QEMU VM whose network program adds that qdisc would not start.

**Cause.** The agent required `clsact`, which a tap cannot have beside `ingress`.

**Fix.** An `ingress` qdisc stays. The receiver then takes the frames for the guest from the HTB root, as the source does. With `ingress` and another root qdisc, the attempt reports that it cannot forward.

**Cost.** None for other taps. A filter that ends the classification, such as libvirt's policer, hides the guest's output from the receiver. A broadcast that the guest sends from a foreign address can then return to it during forwarding.

**Not fixed.** `virsh domiftune --outbound --live` cannot add `ingress` beside the agent's `clsact`. Giving every tap `ingress` would silently turn operators' egress filters into ingress filters, so the limits name the command that makes room.

**Test.** `TestFramesAreForwardedBetweenTapsWithAnIngressQdisc`. The tester's kernel lacks `act_police` and `sch_sfq`, so libvirt's own limits were not run. A hook added the qdisc on real libvirt: three migrations lost 199 datagrams before the fix, and none after it.
