# A wave over one host had no proof, and did not say so

**Found by** a model tester that followed the admitted faults.

**Cause.** The final proof kept the last host in its health check while another was proven, so it needed two hosts.

**Fix.** The wave itself stays open after its last host, whenever no host is proven. A VM that could return and does not is a problem. Without any such VM the wave succeeds, and says that it has no proof.

**Cost.** One migration and one health period for a wave over one host.

**Not fixed.** Hosts of a last stage that follows a proven one have only their health check: a canary for each would move a VM per host, and protect no later stage.

**Test.** `TestWaveOverOneHostIsProvenOrSaysThatItIsNot`.
