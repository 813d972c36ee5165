# A crash of the agent before its reply to the hook outdated a saved image

`TestAnAgentsFaultAtEachStep` found it, on its first run. The agent was killed after it had prepared a restore, and before its reply. The start failed, and so did every later one, with "the disks have been used since this image was saved".

**Cause.** The agent had removed the announcement of the restore, so the hook's repeated call became a boot. The hook `started` refused QEMU's command line, but had already forgotten the current image.

**Fix.** The hook removes the announcement, once it has its answer. A start that `started` refuses keeps the image.

**Cost.** None.

**Test.** `TestAnAgentsFaultAtEachStep/restore-kill`, at `libvirt.prepare.reply`. That test kills, freezes and reloads the agent at the first message of each vhost-user type, and before and after each call from libvirt, in a start, a save, a restore and both sides of a migration.
