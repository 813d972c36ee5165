# After a failed migration, the switches sent a domain's frames to its destination

**Found by** the model that built the libvirt driver, by reading.

**Cause.** The destination's QEMU announces the guest once it has loaded it, before the commit. The source announced nothing after a rollback, since libvirt has no call for QEMU's `announce-self` that leaves the domain untainted.

**Fix.** The source's agent sends a RARP frame itself, five times within a second, after each failed attempt and each adoption. It writes the frame to a temporary tap whose filter redirects it to the ingress of the guest's tap, so it needs no further capability.

**Cost.** Five short-lived taps for each interface in those cases.

**Test.** `TestASourceAnnouncesItsGuestAfterARollback`.
