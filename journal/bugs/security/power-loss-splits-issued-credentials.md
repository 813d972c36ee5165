# A power loss after `pki issue` left the new key beside the old certificate

**Found by** a model tester of a user's first weeks. The command had exited with 0.

**Cause.** No sync of the directory followed the last rename.

**Fix.** Every file of the package is replaced durably.

**Cost.** A few more syncs per command.

**Test.** `TestIssuedCredentialsSurviveAPowerLoss`.
