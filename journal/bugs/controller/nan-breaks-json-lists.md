# One number that was not finite broke every JSON list of VMs

**Found by** a model tester of the guards. `--zipf-skew inf` was stored.

**Cause.** Only the pattern `zipf` checked its skew.

**Fix.** The API refuses such a number in any field, and the command prints a stored one as a string.

**Cost.** None.

**Test.** `TestNumberThatIsNotFiniteIsRefused`.
