# A VMM that dies around Commit

## Problem

A destination whose VMM had died after Loaded, unnoticed so far, took the VM on Commit. Its resume failed, it answered
Running all the same, and the source discarded the only live copy. The fault test avoided that window by waiting until the
agent had seen the exit.

## Options

**Probe the VMM on Commit.** It adds a round trip to every pause, and only moves the window. Not built.

**Abort if no disk has started.** The store would be safe, but the stand-in steps before it starts its devices, and a QEMU
guest may have no driver. The source would then repeat steps that have happened. Not built.

**Ask for proof after the failure.** Chosen, since a successful handoff pays nothing.

- The stand-in sets a flag in its shared region at launch, and clears it before its first step. An older guest never sets
  it, and so counts as having run.
- QEMU writes `RESUME` to the monitor before it starts a device or a vCPU, and a Unix socket delivers what was written
  before it reports the close. An unread `cont` would show as `ECONNRESET`, but so would any other unread command.
- The agent also closes its gate for disk starts, and checks that none got through. A fence would depose the source.

The saved record says running, with the outcome Running, because the next agent cannot know better. Only the agent that
took Commit withholds that outcome, and meanwhile reports the copy as loaded. Anything that tells another node that the VM
runs here makes it final. The model fails if Running leaves early, if Aborted needs no proof, or if a restarted agent may
give it.

The cost: a VMM that freezes at Commit keeps its source in doubt until it wakes or [is killed](frozen-vmm.md).

## A miss

The first test with a frozen QEMU still lost the VM. After 250 ms the agent had fenced the stopped disks by itself, as it
does for a guest in firmware, and the source took that fence for success. That fence now waits for the resume.
