# Saving a record on an exhausted host

## Problem

A record that cannot be saved ends the agent, because acting without it could run a VM twice. A save needed a descriptor
and new pages, so one incoming VM at the descriptor limit, or a full runtime directory, took the disks from every guest.

## Options

**Return the error.** Most saves follow a decision that cannot be undone, such as an exit or the other host's answer. Not built.

**Two slots in one mapped file.** The simplest, but a new format for a directory that outlives an upgrade. Not built.

**The same log in two preallocated, mapped files.** Chosen. A save appends to one, storing the highest byte of its length
last. When that file is full, the save starts over in the other and exchanges the names. Space is reserved only where work
can be refused: a new copy, a new attempt and a revocation. Texts are cut to 1,800 bytes so that the reservation holds, and
the simulation fails on a save beyond it. An idle record keeps one page of each file, so that a full host can still give the
binding answer that a start elsewhere needs.

Descriptors needed a budget too. A front end sends those of its queues when it starts them, which on a destination is after
Commit and too late to refuse.

## Records of VMs that have left

Two pages per VM until the next reboot add up. A grant floor cannot be dropped after some time, because no clock bounds a
delayed message. It is kept in 20 bytes instead, for all but the latest 256 such VMs.
