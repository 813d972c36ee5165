# A VMM that does not answer

## Problem

After SIGSTOP of a guest, a drain, a cancellation and a forced stop all hung. Pre-copy reads the stand-in's memory without
its help, so the attempt reached the pause, and its rollback then waited for the resume for ever.

## Options

**Kill after a timeout.** A guest that is only slow, or under a debugger, would be lost. Not built.

**Cancel the resume.** The command is already in the VMM's socket, or the guest stays paused with nobody to resume it. Not built.

**Bound the report, and leave the command in effect.** Chosen. The attempt ends after 10 s with the cause, and the guest runs
if it wakes. Each attempt first asks the VMM for its status, so a frozen one is refused without a pause or a launch. A kill
comes before the wait for open calls, since it is what ends them.

A destination that freezes after Commit is different: the source still has the VM, so killing it ends the doubt.

## A miss

The first version checked that the guest had not run, and then killed it. The window seemed negligible after 10 s of
silence. The simulation hit it within 300,000 handoffs: a freeze of 10.003 s, a step, Running, and then the kill of the only
copy. The stand-in's first step is now a compare-and-swap against the agent. QEMU has no such word, so it gets SIGSTOP
before the check. A SIGCONT from outside between that check and the SIGKILL can still lose the VM, but cannot run it twice,
because the proof for the source is taken after the process has ended.

## A crash after the kill

One of about 460,000 simulated handoffs lost its VM. The destination killed a frozen VMM, and its agent crashed before it saved Aborted. The next agent
found Running in the record and sent it, so the source dropped the last copy. The agent now records that the first step is forbidden before it kills. Its successor
withholds Running again and repeats the Resume, which ends in Aborted if the VMM is gone. It does not answer Aborted at once, because a QEMU that is still alive may have been continued.
The Promela model does not have this step.

A crash between the ban and that record left a guest that could never step, behind a Running that the next agent sends. An adoption without the record now lifts the ban.

A crash between the record and the kill lost a VM too: the VMM thawed, and the next agent's Resume raised the fence of a guest that could not step. Now every
successful adoption lifts the ban. With the record, it lasts until the driver is connected, so a stopped QEMU, which cannot answer, is still killed after the timeout.
