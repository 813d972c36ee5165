# `pki issue` left the grant key in a host's credentials

**Found by** a tester (a model) of the guards. A staging directory that had held a controller's credentials kept `grant.key` for the next role.

**Cause.** Files were only ever added. `pki request` also kept the earlier node's private key.

**Fix.** For another role the key is removed if the authority has the same one, and otherwise the command refuses. A node key is kept only if the certificate or request beside it does not give it to another node.

**Test.** `TestReusedDirectoryKeepsNoKeyOfTheEarlierNode`.
