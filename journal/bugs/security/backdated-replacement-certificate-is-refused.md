# The refusal of a backdated replacement advised another replacement

**Found by** a model tester of user reports. Each new certificate was refused for five minutes.

**Cause.** The start of validity stands for the time of issue.

**Fix.** The refusal names both times and the wait. Exempting a key is unsafe, because lists merge in any order.

**Cost.** The wait remains.

**Test.** `TestRefusalOfABackdatedCertificateNamesBothTimes`.
