# Revoking certificates

## Problem

Only the leader checked revocations, at a host's Hello. A stolen operator certificate with a grant could go on reading a disk from the store nodes,
and a restored backup forgot every later revocation.

## Options

| Option | Judgment |
|---|---|
| A CRL file that the operator copies to each node | Nothing tells which node lacks it, and it needs the CA's key, which an external CA keeps. |
| The leader sends its records to the nodes | A restored leader would take revocations back, or could never learn them. |
| A stream of its own from each node | A goroutine and its buffers for each of 40,000 nodes, for something that changes once a month. |
| **A set of signed entries that only grows, merged in both directions** | Chosen. The answer to a heartbeat has its digest, which is zero and so absent without any entry. A node whose own differs fetches the new entries, and uploads those that the controller lacks. |

The grant key signs, so a node can pass an entry on but not make one. That is also why a controller cannot be revoked.
A node with entries also compares them when it connects, because a controller with closed records answers without a digest.

A controller completes the handshake of a revoked peer and refuses its calls, so that the user and the audit log see the cause. Every other listener refuses the handshake.

## Which certificates

An entry has a time and serial numbers. `pki issue` backdates by seven days, and the earlier rule subtracted that for every certificate. One from another CA
therefore survived a revocation in its first week. Now `pki issue` marks its certificates as backdated, and an unmarked one counts from its own start of validity.
The cost is that a certificate from an earlier release's `pki issue` is refused for a revoked name for seven days.
