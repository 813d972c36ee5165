# Checking the guests' networks

## The problem

Hosts were compared only by the names of their networks. With real Linux guests, on one bridge per host behind one switch:

| Fault | Before |
|---|---|
| A patch leaves the bridge without its uplink | The wave patched 4 of 4 hosts and exited with 0. All 4 guests were `running` and unreachable. |
| The bridges run the spanning tree protocol | A moved guest was unreachable for 35 s, and the attempt reported no dropped frame. |
| The bridge is deleted and created again | The guest stayed `running` and unreachable, also after a restart of the agent. |
| The destination has a smaller MTU | The drain exited with 0, and large frames were lost. |

## Options

A probe that does not cross has three possible causes, which need three different actions: a broken destination (refuse), a broken source (let the guest leave), and a network that never passes probes (continue). The design is mostly about telling them apart. Only the chosen option was built; the others were rejected by reasoning.

| Option | Why not, or what it costs |
|---|---|
| Read only the local bridge | It misses a wrong VLAN, a filter and the path's MTU. It is kept as the first step, since it names the side for certain. |
| Refuse whenever a probe fails | It stops every wave on an isolated network or a private VLAN, and traps guests on a broken host. |
| Send probes from the guest's address | From the destination, they would draw the guest's traffic away before the pause. |
| Keep "a probe has crossed" in etcd | It needs writes for 40,000 hosts, and a command to forget it. It still does not name the faulty side. |
| **Compare with third hosts, and let agents remember their best path** | Chosen. A patched host has forgotten its past, but its peers have not. The wave's record has the host's statuses from before the patch, for the case that all its peers are patched with it. |

The probe port is permanent, because the spanning tree protocol blocks a new one for 30 s. It is a tap with a BPF filter, since a packet socket needs `CAP_NET_RAW`. An exchange counts 11 rounds that both agents acknowledge, not seconds, so a starved agent does not look like a lost frame.

A program gets the action `check` only after it has offered it. A program written for three actions may exit with 0 for an unknown one, which would count as proof, or take it for `detach`.

Dropped frames count against the pause budget instead of a new one: each costs a TCP client 200 ms, and a new budget would have needed a default of its own.

## Wrong guesses

- "A bridge that has lost its uplink is broken" left no way to make a network isolated on purpose. It now ends once no peer has an uplink either.
- The first version compared MTUs before the other evidence. A bridge without its uplink falls back to an MTU of 1500, so the refusal named the wrong cause.
- The first version learnt that a program gives its tap a master only by watching the running guest, and missed a bridge that was deleted in the guest's first second.
- A guest that never enables its NIC overflows its tap, so each of its attempts would have been charged for dropped frames. Those no longer count.

## Costs

- The pause waits for no check, and they end when it begins. A fault in the last 250 ms before it, or the last 2 s for one that only probes show, is found only afterwards.
- A blocked exchange takes 1 s, and another for the third hosts. So each migration on an isolated network starts about 2 s later.
- Each host opens three TLS connections per network every 10 s. Those probes are unicast.
- With the spanning tree protocol, each boot and migration waits twice the forward delay.
- A guest that has moved to a host with a larger MTU cannot move back, since it may have begun to use it.
- With only two hosts and a fault beyond the bridge, neither takes the other's guests.
