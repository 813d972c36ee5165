# A host whose name has two addresses was confirmed down while its guests ran

**Found by** a model tester of the operator's tools. The agent listened on IPv4, advertised a name that also had an IPv6 address, and was killed. Migrations worked with that setting. `host confirm-down` succeeded, and `vm start` booted a second copy.

**Cause.** The [query for guests without an agent](frozen-host-is-confirmed-down.md) dialed UDP, which takes a name's first address. TCP tries them all.

**Fix.** The leader queries every address of the name at once.

**Cost.** None.

**Test.** `TestEachAddressOfANameIsQueried`.
