# A refused request took 40 times its size in memory

**Found by** a tester (a model) of the guards. One call of 40 MiB with a store node's certificate raised the controller to 1.7 GiB.

**Cause.** The role was checked after decoding, and one limit of 64 MiB applied to every service.

**Fix.** The role is checked by service before the message is read, and a request has at most 4 MiB. The streams of nodes keep their limit.

**Test.** `TestRequestIsRefusedBeforeItIsDecoded`.
