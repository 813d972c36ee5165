# After `virsh detach-interface`, a migration forwarded no frame

A model tester found it, in the part `libvirt`. 17 to 25 datagrams were lost, and none was reported.

**Cause.** The taps were recorded once, at the domain's start.

**Fix.** Each attempt reads them from the domain's XML, which the destination's come from too, and prepares any new one.

**Cost.** One call before each attempt. Without an answer in 1 s, the earlier taps are used.

**Test.** `TestAMoveNamesTheHooksRefusal`.
