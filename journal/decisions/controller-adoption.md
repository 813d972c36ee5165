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

## Reports about a VM that has a record

Those checks covered only VMs without a record. For any other VM, a host that knew its id could report a running copy under a higher grant number, with no grant at all. It became the owner, and the controller stopped the real copy. The next migration would have sent it a destination's grant, with which it could run memory of its choice on the VM's disks.

These options were also decided by reasoning.

- **Believe only the grants in the records** breaks the correction after a restore.
- **Signed grants in every report** add a token per disk to every Hello, and need new agents.
- **Ask for the assignment only if the records do not name the grant** was built. It reuses `DescribeCopy`, so no message or record changes, and an ordinary migration or start sends nothing more. A correction costs one round trip and one signature check per disk.

Until the answer arrives the report cannot change the owner, as if the host had not yet connected. The VM's other operations do not wait for the answer, or a host could block them by giving none. A copy that fails the check is not stopped, so that a defect in the check cannot destroy a guest.

Two smaller cases were closed with it. A destination could report the end of its attempt's copy under any grant number, which superseded every later copy. And a grant names a disk but no VM, so a disk's former host could present it for a new VM that had not yet run; a new VM now starts with its disks' earlier grants superseded.

An unverified report still raises the VM's grant counter and blocks `GrantDisk`. Both protect a running guest after a restore, and a host whose copy has ended has no grant to show. [Security](../details/security.md#what-a-host-can-misreport) lists what remains. `TestUnrecordedCopyBecomesTheOwnerOnlyWithSignedGrants` and the two tests after it fail without these changes.

## Not built

A stopped VM or a detached disk from after the backup has no host to ask. Its replicas are kept, and nothing can attach them. The store nodes have the signed configurations, so a command could rebuild a nameless disk record from those.
