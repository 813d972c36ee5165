# Reboot permits, approval and revocation

**Problem.** The permission to reboot a machine was a set of fields on a host's name, and ten files wrote them. A machine that came back under another name inherited them through a ranking of the hosts with its id. Each fix left a case: a removal before the acknowledgement, a reused name with its own wave, and a reinstallation, which changes the id itself. Separately, every Hello redefined a host's pool and capacity, so a compromised host could attract any VM.

**Choice.** A permit is a record that lists its machine's nodes. `Apply` is its only transition function, and `FindBlocker` the only answer about safety; both are pure, with 22 and 29 table cases. Nothing is inherited. A node that is new on its machine stores the number of the latest permit, and counts as down while an earlier one may still reboot it. The first Hello fixes a host's declaration, and a removal revokes its certificate.

| Option | Result |
|---|---|
| A record for each machine, bound at each Hello (drafted in a7a2fd0) | Dropped. It repeats the origins in the nodes' records, and adds one record per host to each takeover. A node without network cards matches several clones, which one binding cannot say. Machines are an index of the origins. |
| Add a new node to every open permit | One Hello would write as many records as a wave has hosts out of service, in one transaction. One number on the node's own record says the same. |
| A new node waits for every open permit | A drained host keeps its permit until it reboots or is uncordoned, so every host that is added meanwhile would need an approval. A node now waits only for a permit that its own boot would not have ended. |
| Refuse `host remove` for every open permit | It breaks the documented drain, power-off, confirm-down and removal. The refusal covers a patch that may run, and a store node or controller that may. |
| Convert every permit when format 4 is enabled | An interrupted conversion leaves both forms. Instead a leader reads both, and a permit moves at its next change, in one write. |
| Keep the release marks on the hosts | They covered only some restores. Restored records now serve nothing until an operator confirms them, so the marks and their round trip before each permit are gone. |

**Wrong guesses.** The list of nodes alone seemed enough. A permit of format 3 has none, and its holder can move to another machine, so the nodes beside a holder count as down too. The draft ignored a machine id only if two connected hosts had it. In a local cluster of two hosts, powering off the drained one would then have marked every store node as down. An id is ignored as soon as another agent with it is connected. And a kernel's start alone does not show a reboot: an agent in a container has an old kernel, so its new name waited for ever for a drained host that was confirmed down. A regression script found that, and the confirmation now counts as the reboot.

**Cost.** A drain writes one more record per host: 12 instead of 11 for a host with one VM. A host that is added during a wave waits for the patches that are running then. Changing a host's pool, rack or size takes one more command.

**Remains.** A compromised host still gets its share of its pool, and chooses that pool at its first Hello. A waiting store node can get one replica of a new segment if no other node can. Store nodes and other hosts do not check revocations.
