# Taps changed the address of a bridge without an uplink

**Found by** a model tester of networks. Each migration could cut the guests off from their gateway for 40 s.

**Cause.** A bridge takes the lowest address of its ports, and each tap had a random one.

**Fix.** All of the agent's taps have the highest local address. Fixing the bridge's own address was rejected: at a boot that can precede the uplink, whose address DHCP expects.

**Cost.** The address changes once more, when the last tap of 0.4.0 leaves.

**Test.** `TestBridgeWithoutAnUplinkKeepsItsAddress`.
