# A second agent in another container made a VM run twice

**Found by** a tester (a model) of the waves. It was admitted as a reboot while the first one's guest still ran.

**Cause.** It searched only the processes that it could see, and an empty result counted as proof.

**Fix.** A host reports its kernel's boot id and its PID namespace. A new runtime directory under the same kernel and in another namespace is refused until `host confirm-down`. An agent also refuses a directory whose copies were started in another namespace, since it would take them for dead. A container that restarts without its machine therefore needs that confirmation.

**Test.** `TestNewBootNeedsTheSameMachineAndNoRemainingProcess` and `TestCopiesOfAnotherPIDNamespaceAreRefused`.
