# Replacing a controller at a new address ended the quorum

**Found by** a tester (a model) of the controllers. The replacement was added as a fourth voter and could not join, so two intact controllers never had a leader again.

**Cause.** The old member was found only by its address, the new one voted at once, and it named the members of its flag instead of the stored ones.

**Fix.** The old member is found by name too. It is removed only if it does not run and a quorum of the rest does. The new one joins as a learner, with the stored members, and votes once it has caught up. A controller that moves with its data stores its own new address. A joining controller does not ask a peer of an earlier release to add a new address.

**Test.** `TestControllerMovesToAnotherAddress`.
