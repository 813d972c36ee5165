# A restart of the agent turned a restore into a boot

**Found by** a model tester of libvirt, who restarted the agent while the hook `prepare` waited. The start failed, and the image was refused from then on.

**Cause.** What the hook `restore` had announced was only in the first agent's memory. The next one requested a boot, whose grant outdated the image.

**Fix.** The announcement is in a file beside the sockets until `prepare` has its answer. A boot that fails before its first lease [keeps the image](failed-restore-outdates-image.md) as well.

**Cost.** None.

**Test.** `TestAnAnnouncementOutlastsTheAgent`, and the case "a boot that fails before its first step" of `TestSavedImageOutlastsEverythingButAWrite`.
