# A domain that needed more than `--max-throttle` copied its memory for an hour

A model tester found it, in the part `clients`. With a limit of 90%, it had 201 rounds without any throttle.

**Cause.** libvirt has no parameter for QEMU's highest throttle, so a lower limit turned auto-convergence off, and nothing bounded the rounds.

**Fix.** QEMU's steps are chosen so that one is the limit. The attempt is refused at a higher step, or after 30 rounds and 30 s at the limit. An operator's own migration is left alone.

**Cost.** A guest that is refused has the next step, 10% more, until the next sample and the abort.

**Test.** `TestACopyThatNeedsMoreThanTheHighestThrottleIsRefused`.
