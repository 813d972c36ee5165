# A Go client never used its new certificate after a refusal

**Found by** a model tester of the guards. Every call failed until the program was restarted.

**Cause.** It kept the refused connection, and returned its saved refusal without asking again.

**Fix.** It drops that connection, and only a refusal from after the start of a call ends the call.

**Cost.** None.

**Test.** `TestRevocationHoldsDespiteTheIssuersClockAndSparesTheNextCertificate`.
