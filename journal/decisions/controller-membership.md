# Segment sizes and membership changes

These were decided by arithmetic and checked in simulation. No alternative was measured.

## Segment size

Each segment costs a signed token in every attempt, a fence in every handoff, and a record. A fixed small size would give 2,010 small disks tens of thousands of segments. A fixed large one would keep a few busy 256 MiB disks on a few nodes. So the count follows the number of store nodes, with a floor of 64 MiB per segment: on 12 nodes, 64 MiB is one segment, 256 MiB four, 1 GiB eight and 1 TiB 64.

## What is rate-limited

The first plan limited every rebuild to 16 per node. But a wiped node's segments have two copies until they are rebuilt, and a second wipe or rollback in that time leaves a segment that can never rebuild, since a new member needs both peers. A rebuild in place moves no load between nodes, and the node paces its own repair. So only moves to another node are limited.

## Detecting a rollback

Comparing the node's position with the remembered one is not enough. A node restored to the previous boot starts with the boot count that the controller already knows, and can write past the remembered position before it connects. So the controller also remembers the position that the process recovered, which identifies the process. Another process must have a higher boot count and must have recovered everything remembered. Replaced incarnations are remembered too, or a copy from before a wipe would look like a new node that old configurations still name.

## After a restore of etcd

The record of a segment may be several versions old, and issuing "the next" version would sign two configurations with one number. A member is replaced only while the other two report exactly the recorded version, and nothing changes while any node reports a higher one. That alone would freeze the segment for good, so a node answers an outdated configuration with its own signed one, and the controller adopts it. For the same reason a missing record never deletes data; only a tombstone does.
