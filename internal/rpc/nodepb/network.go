package nodepb

// NetworkPeerCount is the least number of peers that a host gets for each of its networks, if so many exist.
const NetworkPeerCount = 3
