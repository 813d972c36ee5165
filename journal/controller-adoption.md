# Adopting VMs after a restore of etcd

## Problem

A VM that was created after the last backup kept running after a restore, but had no record. It could not be stopped or moved, so its host could never be patched.

## Options

These were decided by reasoning, so they have no numbers.

- **Specs in every Hello** would add a spec and its signed configurations for each of 600,000 VMs to every failover, for a case that occurs only after a restore.
- **Disk names on the store nodes** were first thought necessary. They are not: the host's assignment has the spec with the disks' names and sizes, and every signed segment configuration.
- **Asking for the assignment of an unknown VM** was built. An outdated configuration or owner is then corrected exactly as one from a backup is.

## Trusting the host

Nothing signs the spec. A host that once had a disk could present its old grant under an invented VM, and receive a new grant at that VM's next start. So a known disk must be detached, and the grant must be above every one in its record. A disk that the record attaches to another VM is not taken from it automatically, although after a restore that VM is usually deleted: the operator deletes it again.

## Not built

A stopped VM or a detached disk from after the backup has no host to ask. Its replicas are kept, and nothing can attach them. The store nodes have the signed configurations, so a command could rebuild a nameless disk record from those.
