# A second restore killed a running VM

**Found by** a tester (a model) of the operator's tools, who restored one backup, started a lost VM, and then restored a later backup. The leader stopped the only copy.

**Cause.** The later backup listed grants 2 to 4 as those of failed migrations. No node had kept them, so the earlier records issued grant 2 again, and the leader judged the copy by that number alone.

**Fix.** Such a copy is stopped only while the owner that outlived the failures reports its own. It is left alone while that owner is disconnected, and becomes the owner with signed grants once that copy is gone. The cost is that the destination of a failed attempt, if compromised, can claim a VM that was lost or has powered itself off.

**Test.** Three cases of `TestDecide`.
