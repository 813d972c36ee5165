# Journal

Design decisions, past bugs and earlier measurements. `make generate` writes this index from the entries' titles.

## bugs/agent

- [A destination whose agent had restarted in pre-copy still blocked cold starts](bugs/agent/agent-restart-leaves-grant-unanswered.md)
- [`--attempt-timeout` cancelled an advancing pre-copy at its first second without a chunk](bugs/agent/attempt-timeout-cancels-slow-precopy.md)
- [A busy host starts a few attempts one by one](bugs/agent/attempts-start-late-on-a-busy-host.md)
- [One VM's bulk writes cut all pre-copies of its host to about 20 MiB/s](bugs/agent/bulk-writer-starves-precopy.md)
- [Cancelling a failed attempt ignored its retry](bugs/agent/cancel-ignores-open-retry.md)
- [`migration cancel` succeeded for a VM that had moved or was lost](bugs/agent/cancel-of-abandoned-attempt-succeeds.md)
- [A changed header left the replicas of a block different](bugs/agent/changed-header-on-replay.md)
- [The memory channels added a round trip to the pause](bugs/agent/channels-add-round-trip-to-pause.md)
- [Consecutive migrations stall a slow disk (open)](bugs/agent/consecutive-migrations-stall-slow-disk.md)
- [A panicked guest was paused in every attempt to an old host](bugs/agent/crashed-guest-cannot-move-to-old-host.md)
- [A damaged record was reported as a restore of the controllers](bugs/agent/damaged-record-blocks-stop-and-restart.md)
- [A damaged record and a silent VMM made the agent kill the only copy](bugs/agent/damaged-record-destroys-guest.md)
- [A large guest that left a host stretched the pauses of other guests](bugs/agent/departing-vm-stretches-other-pauses.md)
- [The source dropped the only live copy after a crash of the destination](bugs/agent/destination-crash-after-commit-loses-vm.md)
- [A drain exhausted the descriptors of an agent near its limit](bugs/agent/drain-exhausts-agent-descriptors.md)
- [A daemon ignored a SIGTERM just after its start](bugs/agent/early-sigterm-is-lost.md)
- [A failed migration since the backup ended a VM's automatic restarts](bugs/agent/failed-attempt-ends-auto-restart.md)
- [The grant of a failed attempt took over a VM](bugs/agent/failed-attempt-grant-takes-over-vm.md)
- [`vm migrate` reported the VM's condition in place of its failure](bugs/agent/failed-move-reports-vm-condition.md)
- [A stand-in that froze in the pre-copy paused the guest for 10 s](bugs/agent/frozen-destination-vmm-pauses-guest.md)
- [An attempt stayed open while a polled QEMU was frozen](bugs/agent/frozen-qemu-blocks-attempt.md)
- [Status polls during a freeze made the agent kill a live guest](bugs/agent/frozen-source-vmm-is-killed.md)
- [A damaged record was not rebuilt in a full runtime directory](bugs/agent/full-directory-blocks-record-rebuild.md)
- [A full host trapped every start that was placed on it](bugs/agent/full-host-traps-vm-start.md)
- [The upgraded agent did not start on a full runtime directory](bugs/agent/full-runtime-directory-blocks-upgrade.md)
- [A reset, power-off or suspend at the stop of a migration was lost](bugs/agent/guest-request-at-the-stop.md)
- [An agent's restart in a health probe left its host unsafe for good](bugs/agent/health-probe-becomes-held-copy.md)
- [The stop of a held copy called a running VM stopped](bugs/agent/held-copy-stop-ignores-running-copy.md)
- [The stop of a held copy succeeded when its host merely disconnected](bugs/agent/held-copy-stop-reports-false-success.md)
- [A host without a grant blocked a VM](bugs/agent/host-without-grant-blocks-vm.md)
- [A QEMU VM could not leave a host without a free inode](bugs/agent/host-without-inodes-cannot-evacuate.md)
- [A frozen VMM outlasted the stall timeout](bugs/agent/hung-source.md)
- [A hung store node kept a released source in doubt](bugs/agent/hung-store-keeps-source-in-doubt.md)
- [An import that 58714f6 ended stayed incomplete](bugs/agent/import-finished-under-old-leader-blocks-vm.md)
- [A guest that powered off after the timeout of its reboot stayed stopped](bugs/agent/late-power-off-ends-reboot.md)
- [Later VMs took the descriptors of a booting guest's queues](bugs/agent/late-queues-exhaust-agent-descriptors.md)
- [Draining many hosts onto a few stalls the guests that already run there](bugs/agent/many-to-few.md)
- [A migration turned a failed stop or reboot into a success](bugs/agent/migration-hides-failed-stop.md)
- [After a restore, a running VM was shown as lost](bugs/agent/moved-vm-shown-as-lost.md)
- [A guest that powered off on an old host was booted again](bugs/agent/old-host-restarts-powered-off-guest.md)
- [A source's new address kept its destination unsafe](bugs/agent/outcome-sent-to-old-address.md)
- [A copy of one disk aborted the copy of another disk of its VM](bugs/agent/parallel-copies-of-one-vm-abort.md)
- [A guest that powered off just after Commit was lost](bugs/agent/power-off-after-commit-crash-is-lost.md)
- [A stand-in that powered off while no agent ran was shown as lost](bugs/agent/power-off-without-an-agent.md)
- [A disk with a queue depth of 1 crashed its agent](bugs/agent/queue-depth-one-crashes-agent.md)
- [A reboot stopped a VM that could not start again](bugs/agent/reboot-leaves-vm-stopped.md)
- [A reboot left a VM lost on an upgraded agent with a low descriptor limit](bugs/agent/reboot-stops-vm-on-upgraded-full-agent.md)
- [A reload hung every disk if the runtime directory was a link to a long path](bugs/agent/reload-behind-short-link-hangs-disks.md)
- [A reload by a long bind mount of the runtime directory hung the disks](bugs/agent/reload-by-long-bind-mount-hangs-disks.md)
- [A reload through a symbolic link hung every disk](bugs/agent/reload-by-other-path-hangs-disks.md)
- [A reload that failed after its commit point left no agent](bugs/agent/reload-with-bad-setting-ends-both-agents.md)
- [The leader killed a VM that a refused attempt had moved after all](bugs/agent/repeated-refused-attempt-kills-vm.md)
- [A VM could not leave a host that had lost the store](bugs/agent/replay-wait-blocks-evacuation.md)
- [A destination missed a device reset on the source](bugs/agent/reset-before-migration-is-missed.md)
- [`migration resolve --restart` left a frozen copy as the VM](bugs/agent/resolve-restart-keeps-frozen-copy.md)
- [A retry timer opened a connection inside a pause](bugs/agent/retry-inside-pause.md)
- [A rollback paused a QEMU guest for 0.15 s per GiB that it had read](bugs/agent/rollback-unmaps-guest-memory-in-pause.md)
- [A second agent in another container made a VM run twice](bugs/agent/second-agent-in-container.md)
- [Without ptrace, a SIGCONT before the kill of a frozen destination lost the VM](bugs/agent/sigcont-before-kill-without-ptrace.md)
- [A SIGCONT before the kill of a frozen destination could lose the VM](bugs/agent/sigcont-before-kill.md)
- [SIGHUP killed a daemon without a log line](bugs/agent/sighup-kills-daemons-silently.md)
- [A slow store made a near destination seem too far away](bugs/agent/slow-echo-counts-as-round-trip.md)
- [A stand-in that finished its shutdown under the next agent counted as lost](bugs/agent/stand-in-power-off-reported-as-lost.md)
- [A running VM with a stopped disk verified no restarted replica](bugs/agent/stopped-device-blocks-migration.md)
- [A truncated VM record read as an older state](bugs/agent/truncated-vm-record.md)
- [The units restarted no daemon that had crashed](bugs/agent/unit-does-not-restart-crashed-daemon.md)
- [An upgrade aborted an import and left its disk bootable](bugs/agent/upgrade-aborts-import-and-leaves-it-bootable.md)
- [A host that had failed its wave before an upgrade had no guards](bugs/agent/upgrade-forgets-failed-host-guards.md)

## bugs/controller

- [An override apart from the peer left a stop token valid](bugs/controller/accepted-copy-leaves-stop-token-valid.md)
- [An added controller can still exit once](bugs/controller/added-controller-asks-empty-peer.md)
- [One of two added controllers exited](bugs/controller/added-controller-exits.md)
- [`disk adopt` stranded a segment whose nodes were down](bugs/controller/adopt-with-nodes-down-strands-segment.md)
- [`disk adopt` from a lagging replica missed a running VM](bugs/controller/adopt-without-quorum-misses-running-vm.md)
- [A wiped controller answered from its records once it had adopted a disk](bugs/controller/adopted-disk-ends-refusal-of-empty-records.md)
- [An adopted VM lost `--auto-restart`](bugs/controller/adopted-vm-loses-auto-restart.md)
- [An adopted VM lost its settings](bugs/controller/adoption-loses-settings.md)
- [One `vm attach` crashed each controller in turn](bugs/controller/attach-to-diskless-vm-crashes-controllers.md)
- [A backup of millions of records ended the leader's term](bugs/controller/backup-range-ends-term.md)
- [After two confirmations, `controller backup` claimed that writes were lost](bugs/controller/backup-refusal-claims-lost-writes.md)
- [`controller backup` replaced a file that was no backup](bugs/controller/backup-replaces-any-file.md)
- [After a confirmation, `controller backup` replaced a later backup](bugs/controller/backup-replaces-later-backup.md)
- [`controller backup` replaced a symbolic link or a FIFO](bugs/controller/backup-replaces-symlink-or-fifo.md)
- [The grant of a cancelled migration blocks an adoption](bugs/controller/cancelled-migration-blocks-adoption.md)
- [A cold start did not fence a disk whose detachment was pending](bugs/controller/cold-start-does-not-fence-detaching-disk.md)
- [A confirmation of current records kept `--auto-restart` VMs down](bugs/controller/confirmation-disables-auto-restart.md)
- [A confirmation left a fleet of 10,000 hosts without a leader for five minutes](bugs/controller/confirmation-leaves-fleet-without-leader.md)
- [A controller whose etcd failed did not log why](bugs/controller/controller-exits-without-cause.md)
- [A controller that cannot name a joint version confirmed its source](bugs/controller/controller-lacks-joint-version.md)
- [Replacing a controller at a new address ended the quorum](bugs/controller/controller-replaced-at-new-address.md)
- [A controller's snapshot killed a running VM](bugs/controller/controller-snapshot-kills-running-vm.md)
- [A controller that had once run alone stayed a second leader](bugs/controller/controller-with-own-etcd-second-leader.md)
- [The current records refused nodes that outdated ones had admitted](bugs/controller/current-records-refuse-node.md)
- [With a third of the store nodes dead, one step of the leader took 77 s](bugs/controller/dead-store-nodes-block-leader.md)
- [After a restore, a timeout let `disk delete` remove a disk with a snapshot](bugs/controller/dead-store-timeout-allows-deletion.md)
- [`vm delete --delete-disks` deleted a disk whose detachment was pending](bugs/controller/delete-disks-deletes-detaching-disk.md)
- [After a restore, a disk could be deleted with its later snapshots](bugs/controller/delete-removes-unknown-snapshots.md)
- [A deposed leader answered from its old records](bugs/controller/deposed-leader-answers-from-old-records.md)
- [A pending `vm detach` said that a migrating VM had ended](bugs/controller/detach-reports-migrated-vm-as-ended.md)
- [A hot-detached disk waited for the host that had released it](bugs/controller/detached-disk-waits-for-former-host.md)
- [Disk operations gave wrong answers beside restores and failovers](bugs/controller/disk-operations-raced-with-restores.md)
- [A backup saved a wiped controller's empty records](bugs/controller/early-backup-saves-lost-records.md)
- [The embedded etcd never recovered from its quota](bugs/controller/embedded-etcd-nospace.md)
- [The backup of an empty controller replaced the only good one](bugs/controller/empty-controller-overwrites-backup.md)
- [One empty store node hid a controller's lost records](bugs/controller/empty-store-hides-lost-records.md)
- [VMs that ended during a failover made every leader lose its term](bugs/controller/ended-vms-stop-every-leader.md)
- [An etcd member accepted a wildcard certificate of a peer that it dialled](bugs/controller/etcd-dialer-accepts-wildcard.md)
- [A full external etcd left no leader](bugs/controller/etcd-nospace-leaves-no-leader.md)
- [A stall of etcd deposed the leader, and a few left a large fleet without one](bugs/controller/etcd-stall-deposes-leader.md)
- [With an external etcd, a removed controller counted for ever](bugs/controller/external-etcd-keeps-retired-controller.md)
- [With an external etcd, the loss of one machine closed the records](bugs/controller/external-etcd-machine-loss-closes-records.md)
- [An outage of an external etcd delayed the leader long after its end](bugs/controller/external-etcd-outage-delays-leader.md)
- [A follower kept its cache across a restore of an external etcd](bugs/controller/external-etcd-restore-splits-records.md)
- [An external etcd's own restore killed a running VM](bugs/controller/external-etcd-snapshot-kills-running-vm.md)
- [`vm attach` reported success if the VM ended meanwhile](bugs/controller/failed-attach-exits-with-zero.md)
- [A failed migration hid the remedy of a copy that cannot be adopted](bugs/controller/failed-migration-hides-adoption-remedy.md)
- [A change of leader cancelled a start that followed a restore](bugs/controller/failover-cancels-start-after-restore.md)
- [A change of leader dropped a stop that followed a restore](bugs/controller/failover-drops-stop-after-restore.md)
- [After a restore, a fenced copy kept its disk's later user from being adopted](bugs/controller/fenced-owner-blocks-adoption.md)
- [A placement was refused when a follower failed](bugs/controller/follower-failure-refuses-placement.md)
- [A data directory of another cluster was said to have given-up records](bugs/controller/foreign-directory-is-called-given-up.md)
- [Two foreign store nodes stop the API while the cluster's own have an earlier release](bugs/controller/foreign-stores-stop-the-api-during-upgrade.md)
- [Two foreign store nodes stopped the API of intact records](bugs/controller/foreign-stores-stop-the-api.md)
- [A restored controller trusted a voter that had forgotten its promise](bugs/controller/forgotten-promise-after-restore.md)
- [After a restore, two former replicas showed a deleted snapshot as ready](bugs/controller/former-replicas-revive-deleted-snapshot.md)
- [A gateway's queue to the leader had no bound in bytes](bugs/controller/gateway-queue-ignores-bytes.md)
- [A controller that was given up was not refused if all start together](bugs/controller/given-up-controller-joins-without-leader.md)
- [Idle connections stopped a controller's API](bugs/controller/idle-connections-stop-api.md)
- [An invalid new certificate ended etcd's quorum](bugs/controller/invalid-certificate-ends-etcd-quorum.md)
- [An unreachable controller kept its second term](bugs/controller/isolated-leader-keeps-second-term.md)
- [After a restore, an unreachable leader never ended its term](bugs/controller/isolated-leader-stays-after-restore.md)
- [Records that were rolled back with their witnesses stayed open](bugs/controller/k12-rollback-with-witnesses-stays-open.md)
- [A snapshot that was later than the restored backup could only be deleted](bugs/controller/k14-later-snapshot-is-unusable.md)
- [`AttachDisk` gave a data disk to a stand-in](bugs/controller/k3-api-attach-overwrites-disk.md)
- [A restart of most controllers beside an absent controller or witness closes the records](bugs/controller/k41-restart-with-absent-witness-closes-records.md)
- [A controller whose records were given up led beside the real leader](bugs/controller/k87-given-up-controller-diverges.md)
- [A killed export blocked `disk resize` and `vm attach` for good](bugs/controller/killed-export-blocks-resize-and-attach.md)
- [A large backup took quadratic time, and outlasted its revision](bugs/controller/large-backup-outlasts-compaction.md)
- [One request left a record that made every leader lose its term](bugs/controller/large-options-stop-every-leader.md)
- [A page of large VMs exceeded the size of a message](bugs/controller/large-page-exceeds-message.md)
- [`wave plan` for all hosts, and the start of a large stage, blocked other calls for seconds](bugs/controller/large-wave-blocks-calls.md)
- [A rolled-back majority elects a leader if the nodes are late](bugs/controller/late-nodes-hide-controller-rollback.md)
- [The restore of a later backup refused a running copy for good](bugs/controller/later-backup-refuses-running-copy.md)
- [A second request overwrote a pending stop](bugs/controller/later-request-overwrites-stop.md)
- [A leader whose API port was unreachable kept its term](bugs/controller/leader-with-unreachable-api-keeps-term.md)
- [A rate limit outlasts a restore of the controllers](bugs/controller/limit-outlasts-restore.md)
- [Under writes, a controller's load still outlasted etcd's compaction](bugs/controller/load-falls-behind-its-watch.md)
- [After a restore, one store node's old deletion made a running VM's disk unusable](bugs/controller/minority-deletion-strands-live-disk.md)
- [A stop mark on a minority killed a later boot](bugs/controller/minority-stop-mark-kills-running-vm.md)
- [A controller that moved with its data never rejoined after 1,000 writes](bugs/controller/moved-controller-never-rejoins.md)
- [One number that was not finite broke every JSON list of VMs](bugs/controller/nan-breaks-json-lists.md)
- [Commands said that a new disk had no quorum](bugs/controller/new-disk-reports-no-quorum.md)
- [A restart of every node hid a controller's rollback](bugs/controller/node-restart-hides-controller-rollback.md)
- [Nodes used up a controller's descriptors, and etcd exited](bugs/controller/nodes-exhaust-descriptors.md)
- [Nodes followed a controller that had lost its records](bugs/controller/nodes-follow-controller-with-lost-records.md)
- [A rolled-back majority elected a leader just before the nodes connected](bugs/controller/nodes-miss-the-election-delay.md)
- [An old leader ignored the options of a new command](bugs/controller/old-leader-accepts-new-options.md)
- [An earlier leader would call the source of a superseded attempt safe](bugs/controller/old-leader-ignores-unfenced-source.md)
- [A completed restore hid a later loss of a VM](bugs/controller/old-restore-hides-lost-vms.md)
- [After a power cut, single steps of the leader grew with the number of VMs](bugs/controller/one-event-wakes-every-vm.md)
- [A restart beside a dead machine left no leader and stalled every disk](bugs/controller/one-restart-beside-dead-machine-stalls-disks.md)
- [Hosts that share too little CPU time reconnect without end](bugs/controller/overloaded-hosts-reconnect-forever.md)
- [Clones had no concurrency limit](bugs/controller/parallel-clones-stall-store.md)
- [A VM booted with a detachment that it could never complete](bugs/controller/pending-detach-boots-unremovable-disk.md)
- [A start waited for an import that it prevented](bugs/controller/pending-start-blocks-import.md)
- [After a power cut and a confirmation, the disks of lost VMs saturated the leader](bugs/controller/power-cut-and-confirmation-saturate-leader.md)
- [A backup from before an upgrade turned off the holder check](bugs/controller/pre-upgrade-backup-skips-holder-check.md)
- [A proxy in front of a dead host blocks its confirmation](bugs/controller/proxy-blocks-host-confirmation.md)
- [A queued clone lost its reserved space, and failed](bugs/controller/queued-clone-loses-its-space.md)
- [The wait for a silent controller ended at its first refused connection](bugs/controller/rebooted-machine-ends-election-delay.md)
- [The reconnects after a controller's restart deposed a working leader](bugs/controller/reconnects-depose-leader.md)
- [A removed controller counted as disconnected for good](bugs/controller/removed-controller-stays-listed.md)
- [A renewed certificate never reached an external etcd](bugs/controller/renewal-misses-external-etcd.md)
- [A leader that a restore had replaced booted a deleted VM on a reused disk](bugs/controller/replaced-leader-adopts-higher-term.md)
- [After a restore, a VM whose only disk had been replaced ran twice](bugs/controller/replaced-only-disk-runs-vm-twice.md)
- [A VM with cloud-init data did not boot after its root disk was replaced](bugs/controller/replaced-root-disk-does-not-boot.md)
- [A wave released a replaced voter before any node had its successor](bugs/controller/replaced-voter-released-too-early.md)
- [A refused request took 40 times its size in memory](bugs/controller/request-decoding-exhausts-controller.md)
- [`disk resize` never returned if its disk was attached or deleted meanwhile](bugs/controller/resize-beside-attach-never-returns.md)
- [A migration that completed after `migration resolve --restart` reported too short a pause](bugs/controller/resolved-attempt-underreports-pause.md)
- [A restart made a wiped controller answer from its empty records](bugs/controller/restart-ends-refusal-of-empty-records.md)
- [A deleted VM booted by itself after a restore](bugs/controller/restore-auto-restarts-deleted-vm.md)
- [A deleted disk made commands wait for ever after a restore](bugs/controller/restore-deleted-disk-hangs-commands.md)
- [`snapshot list` crashed the leader after a restore](bugs/controller/restore-deleted-disk-panics-leader.md)
- [A restore killed a VM whose former disk had been used elsewhere](bugs/controller/restore-detached-disk-kills-vm.md)
- [After a restore, a rebuilt voter took itself for rolled back](bugs/controller/restore-discards-rebuilt-voter.md)
- [A restored leader dropped the UEFI variables of a VM that had moved](bugs/controller/restore-drops-uefi-variables.md)
- [A restore forgot `store confirm-empty`](bugs/controller/restore-forgets-confirm-empty.md)
- [After a restore, a renamed host or a host of a `--no-reboot` wave got a VM during its hook](bugs/controller/restore-forgets-hook-without-mark.md)
- [`disk recover` made a half-imported disk count as complete](bugs/controller/restore-forgets-interrupted-import.md)
- [After a restore from before `disk recover`, the discarded replicas served old data](bugs/controller/restore-forgets-recovery.md)
- [After a restore, commands deleted or fenced disks that a running VM used](bugs/controller/restore-frees-disks-of-running-vm.md)
- [After a restore, a resized VM had its old size and could not migrate](bugs/controller/restore-keeps-old-vm-size.md)
- [After a restore, a disk that had moved between recorded VMs was unprotected](bugs/controller/restore-moved-disk-is-unprotected.md)
- [The advised `vm delete` left another VM that could neither migrate nor stop](bugs/controller/restore-remedy-strands-vm.md)
- [A restored pending attachment was repeated under the same grant](bugs/controller/restore-repeats-attach-and-kills-vm.md)
- [A restored pending detachment took a disk that the guest had got back](bugs/controller/restore-repeats-detach.md)
- [Admitting a replaced host killed its VMs](bugs/controller/restore-replaced-host-kills-vm.md)
- [After a restore from before the upgrade, a UEFI VM booted with old variables](bugs/controller/restore-reverts-uefi-variables.md)
- [An export of one disk hid the user of another](bugs/controller/restore-shared-grant-counter-hides-user.md)
- [After a restore, one recovered disk made a snapshot's other disks unreadable](bugs/controller/restore-strands-partial-snapshot.md)
- [After a restore, a snapshot or an export lacked the end of a grown disk](bugs/controller/restore-truncates-new-snapshot.md)
- [A restore that lacked about 4,000 revocations stopped every leader](bugs/controller/restore-with-many-revocations-stops-leaders.md)
- [After a restore, about 4,000 snapshots stopped every leader](bugs/controller/restore-with-many-snapshots-stops-leaders.md)
- [A restored attempt whose disk was deleted blocked a stop for good](bugs/controller/restored-attempt-blocks-stop.md)
- [A restored open attempt kept a superseded copy running](bugs/controller/restored-attempt-keeps-superseded-copy.md)
- [After a restore, a pending `vm delete --delete-disks` refused the advised remedy](bugs/controller/restored-deletion-blocks-its-remedy.md)
- [A restored snapshot or clone of a deleted disk crashed every leader](bugs/controller/restored-snapshot-crashes-every-leader.md)
- [A restored start ran a VM on two hosts](bugs/controller/restored-start-runs-vm-twice.md)
- [A restored stop killed a later boot](bugs/controller/restored-stop-kills-later-boot.md)
- [A stop never ended after a restore](bugs/controller/restored-stop-never-ends.md)
- [A later backup erased a disk that an earlier one had revived](bugs/controller/restored-tombstone-deletes-revived-disk.md)
- [A restored tombstone killed a VM that earlier records had started again](bugs/controller/restored-tombstone-kills-running-vm.md)
- [A restored VM booted on a disk that two store nodes had deleted](bugs/controller/restored-vm-boots-on-a-deleted-disk.md)
- [The deletion of a restored UEFI VM deleted a disk that another VM used](bugs/controller/restored-vm-deletes-used-variables-disk.md)
- [After a restore, the snapshot of a running VM lacked a disk](bugs/controller/restored-vm-snapshot-omits-disk.md)
- [A controller that resumed from a pause let a rolled-back one vote](bugs/controller/resumed-controller-admits-rollback.md)
- ["Safe to reboot" cost the quorum after a reduction of the controllers](bugs/controller/retired-controllers-still-vote.md)
- [A backup of rolled-back records replaced the good one](bugs/controller/rolled-back-controller-overwrites-backup.md)
- [A rolled-back controller voted, and confirmed records were lost](bugs/controller/rolled-back-controller-votes.md)
- [After a second restore, an old stop ends a later boot](bugs/controller/second-restore-applies-old-stop.md)
- [A second restore killed a running VM](bugs/controller/second-restore-kills-running-vm.md)
- [After a second restore, a snapshot's name selected an earlier snapshot](bugs/controller/second-restore-swaps-snapshot-names.md)
- [A fleet's segments exceeded what a leader can hold](bugs/controller/segments-exceed-the-leader.md)
- [A rolled-back controller voted if the absent one was silent](bugs/controller/silent-controller-hides-rollback.md)
- [A node could try a silent controller twice in a row](bugs/controller/silent-controller-is-tried-twice.md)
- [Adding two controllers to a single one ended its quorum](bugs/controller/single-controller-grown-to-three.md)
- [One controller with a slow disk prevented every election](bugs/controller/slow-disk-controller-blocks-election.md)
- [A snapshot hid the rollback of an external etcd's leader](bugs/controller/snapshot-hides-etcd-rollback.md)
- [The reports of written snapshots exhausted the controllers](bugs/controller/snapshot-reports-exhaust-leader.md)
- [A snapshot that was deleted during a maintenance came back as unknown](bugs/controller/snapshot-rotation-revives-deleted-snapshot.md)
- [Without a leader, stalled disks raised no alert](bugs/controller/stalled-disks-raise-no-alert-without-leader.md)
- [A stalled handshake delayed a starting controller](bugs/controller/stalled-handshake-delays-controller.md)
- [Stalled TLS handshakes delayed a controller's new connections](bugs/controller/stalled-handshakes-delay-api.md)
- [`vm start --host` accepted an unknown host for a running VM](bugs/controller/start-accepts-unknown-host.md)
- [`vm start` beside a pending migration stored both requests](bugs/controller/start-beside-pending-move.md)
- [After a restore, `vm start-lost` booted a deleted VM](bugs/controller/start-lost-boots-deleted-vm.md)
- [A start made a pending stop succeed](bugs/controller/start-makes-pending-stop-succeed.md)
- [A controller that waited for a peer named no cause](bugs/controller/starting-controller-names-no-cause.md)
- [`cluster status` scanned the fleet for each feature during an upgrade](bugs/controller/status-scans-fleet-during-upgrade.md)
- [Two more stops of an auto-restart VM were confirmed without a mark](bugs/controller/stop-confirmed-without-mark.md)
- [After a restore, a stop was confirmed by discarded replicas](bugs/controller/stop-marks-discarded-replicas.md)
- [A stop returned before the replicas' positions were known](bugs/controller/stop-returns-before-final-positions.md)
- [After a false `host confirm-down`, a disk left a stopped VM without a fence](bugs/controller/stopped-detach-is-not-fenced.md)
- [Store nodes refused the real leader after a stray controller](bugs/controller/store-refuses-leader-after-stray-controller.md)
- [A superseded boot was migrated after a restore](bugs/controller/superseded-boot-migrates-after-restore.md)
- [A superseded migration reported that the VM did not move](bugs/controller/superseded-move-reports-no-move.md)
- [Full UEFI variable stores made every leader lose its term](bugs/controller/uefi-variables-stop-every-leader.md)
- [A copy that had lost its second disk blocked a start](bugs/controller/unadoptable-copy-blocks-start.md)
- [After a restore, `disk resize` hung, or succeeded without the guest](bugs/controller/unadopted-vm-ignores-disk-settings.md)
- [Three fields of the records had no size limit](bugs/controller/unbounded-fields-stop-every-leader.md)
- [An unfinished election under a joint configuration kept a VM from starting](bugs/controller/unfinished-election-blocks-survey.md)
- [A guest's power-off was shown as stopped before a disk had its mark](bugs/controller/unmarked-power-off-shows-stopped.md)
- [A stop without a store quorum was lost with the records](bugs/controller/unmarked-stop-restarts-vm.md)
- [A command that reached only followers never ended](bugs/controller/unreachable-leader-hangs-command.md)
- [A clone that had not started was adopted as a complete disk of zeros](bugs/controller/unstarted-clone-is-adopted-as-complete.md)
- [A wiped controller answered from its records after an upgrade of its store nodes](bugs/controller/upgraded-stores-end-refusal-of-empty-records.md)
- [A deleted VM kept running once later deletions had evicted its tombstone](bugs/controller/vm-tombstone-is-evicted.md)
- [Two detachments left a VM without a disk, and `vm attach` crashed the leader](bugs/controller/vm-without-disks-crashes-leader.md)
- [A controller that waited for etcd's quorum hid a peer's rollback](bugs/controller/waiting-controller-hides-rollback.md)
- [The warmup ended before the nodes had left a frozen controller](bugs/controller/warmup-ends-before-nodes-return.md)
- [A wiped controller takes its removed identity](bugs/controller/wiped-controller-takes-removed-identity.md)
- [During an upgrade, a wiped controller of 1396873 rejoined without a vote](bugs/controller/wiped-old-controller-stays-learner.md)

## bugs/images

- [An intact qcow2 file with leaked clusters was refused](bugs/images/amended-qcow2-is-refused.md)
- [The import of a block device stored stale pages](bugs/images/block-device-import-reads-stale-cache.md)
- [`disk clone` reported another disk's success](bugs/images/clone-reports-other-disk.md)
- [A completed import stayed incomplete after a restore](bugs/images/completed-import-stays-incomplete.md)
- [A completed import or restore exited with 1](bugs/images/completed-restore-exits-with-one.md)
- [An export deleted a running export's file, and a user's copy of a partial one](bugs/images/export-deletes-other-files.md)
- [An export of a half-imported disk replaced a good image](bugs/images/export-of-incomplete-disk-replaces-image.md)
- [Commands could write no file without /proc](bugs/images/files-need-proc.md)
- [An image that changed during its import gave a corrupt disk](bugs/images/image-changed-during-import.md)
- [An import made a half-empty node report itself as full](bugs/images/import-makes-node-report-full.md)
- [An import returned before its third replicas had the data](bugs/images/import-returns-before-third-replica.md)
- [An import that fitted was refused](bugs/images/import-that-fits-is-refused.md)
- [Two kinds of intact qcow2 files were refused as truncated](bugs/images/intact-qcow2-is-refused.md)
- [An interrupted copy erased the mark of an incomplete disk](bugs/images/interrupted-copy-erases-incomplete-mark.md)
- [A killed export left a hidden temporary file](bugs/images/killed-export-leaves-temporary-file.md)
- [A killed export could leave neither the old nor the new backup](bugs/images/killed-overwrite-separates-manifest.md)
- [An overlay on a linked export could not be restored](bugs/images/linked-export-is-unrestorable.md)
- [`qemu-img` could not read a long chain](bugs/images/long-chain-is-unreadable-by-qemu-img.md)
- [One lost block made the export of a snapshot save nothing](bugs/images/lost-block-blocks-snapshot-export.md)
- [An LZMA file or a VMDK descriptor was imported as a raw disk](bugs/images/lzma-file-is-imported-as-raw.md)
- [An image that was written through a mapping gave a mixed disk](bugs/images/mapped-image-changes-during-import.md)
- [Multipart user data with a "From " line was refused](bugs/images/mime-user-data-with-envelope-is-refused.md)
- [A failed export left neither the old nor the new one restorable](bugs/images/overwrite-on-full-file-system.md)
- [A power loss dropped a finished export on ext4 without a journal](bugs/images/power-loss-drops-unsynced-link.md)
- [An image that ended before its tables was imported as zeros](bugs/images/qcow2-without-l1-table-imports-zeros.md)
- [Repeating an export could break the overlays on it](bugs/images/repeated-export-breaks-later-overlays.md)
- [The first file of a segmented DMG was imported with wrong data](bugs/images/segmented-dmg-is-imported.md)
- [An overlay was written on a chain that could not be restored](bugs/images/since-accepts-broken-chain.md)
- [`--since ../FILE` failed in a linked working directory](bugs/images/since-fails-in-linked-directory.md)
- [An overlay named a symbolic link as its base](bugs/images/since-records-symbolic-link.md)
- [The zeros of an import filled the store](bugs/images/sparse-import-fills-store.md)
- [A trim of unused space inflated each overlay](bugs/images/trim-inflates-overlay.md)
- [A truncated fixed VHD was imported as a shorter raw disk](bugs/images/truncated-fixed-vhd-is-imported.md)
- [A qcow2 file that lacked less than a cluster was imported with zeros](bugs/images/truncated-qcow2-is-imported.md)
- [`vm create` accepted cloud-init files that cloud-init ignores](bugs/images/unusable-cloud-init-data-is-accepted.md)
- [An import dropped the end of an intact VHD](bugs/images/vhd-import-drops-tail.md)
- [A differencing VMDK was imported without its parent](bugs/images/virtualbox-snapshot-is-imported.md)
- [A qcow2 image with a zeroed table was imported as zeros](bugs/images/zeroed-table-imports-zeros.md)

## bugs/libvirt

- [A restart of the agent turned a restore into a boot](bugs/libvirt/agent-restart-turns-restore-into-boot.md)
- [`--attempt-timeout` cancelled a libvirt migration that advanced](bugs/libvirt/attempt-timeout-cancels-advancing-domain.md)
- [libvirt's autostart deadlocked with the agent](bugs/libvirt/autostart-deadlocks-with-agent.md)
- [`libvirt check` passed although libvirtd had not loaded the hook](bugs/libvirt/check-passes-without-loaded-hook.md)
- [One of two concurrent checks of a host failed](bugs/libvirt/concurrent-checks-fail.md)
- [After a restore of the controllers, no saved domain could be restored](bugs/libvirt/controller-restore-blocks-saved-images.md)
- [After `virsh detach-interface`, a migration forwarded no frame](bugs/libvirt/detached-nic-stops-frame-forwarding.md)
- [A drain turned off a domain's autostart](bugs/libvirt/drain-drops-autostart.md)
- [A drain resumed a domain that was restored as paused](bugs/libvirt/drain-resumes-paused-domain.md)
- [A migration turns `virsh reboot` into a shutdown (open)](bugs/libvirt/drain-turns-reboot-into-shutdown.md)
- [A domain with 7 hot-plugged DIMMs could not migrate, and a save lost it](bugs/libvirt/eighth-memory-region-loses-saved-domain.md)
- [A failed move named neither the hook's refusal nor libvirt's error](bugs/libvirt/failed-move-hides-its-cause.md)
- [A failed restore made the saved image unrestorable](bugs/libvirt/failed-restore-outdates-image.md)
- [A domain with pages of 1 GiB got no request served](bugs/libvirt/gigabyte-pages-stop-disks.md)
- [A guest that used the video window lost its saved image, or its data there](bugs/libvirt/guest-overwrites-stamp.md)
- [An image stayed current after its guest had run without a lease request](bugs/libvirt/image-outlasts-resume-without-lease.md)
- [`libvirt import` copied the disks of a running domain](bugs/libvirt/import-accepts-running-domain.md)
- [`libvirt import` dropped a disk's serial number and limits silently](bugs/libvirt/import-drops-serial-and-iotune.md)
- [After a crash of the agent, an older image with the latest XML ran on newer disks](bugs/libvirt/k2-older-image-runs-after-agent-crash.md)
- [A lease that libvirt no longer waited for stranded a migrating guest](bugs/libvirt/late-lease-strands-source.md)
- [A restart of libvirtd killed a domain whose stop waited for a frozen agent](bugs/libvirt/libvirtd-restart-under-frozen-agent-kills-domain.md)
- [A crash of the agent before its reply to the hook outdated a saved image](bugs/libvirt/lost-reply-turns-restore-into-boot.md)
- [A migration of a stopped guest crashed QEMU 11.1 after a restart of the agent](bugs/libvirt/migration-after-agent-restart-crashes-qemu.md)
- [The monitor's `cont` before the handoff let the destination run older memory](bugs/libvirt/monitor-resume-before-handoff-loses-memory.md)
- [A host with 0.4.0 refused an image that was saved just after a resume](bugs/libvirt/old-host-refuses-image-of-a-recent-resume.md)
- [A limit of a NIC's output turned frame forwarding off](bugs/libvirt/outbound-limit-disables-forwarding.md)
- [Twenty parallel migrations deadlocked with the agent](bugs/libvirt/parallel-migrations-starve-libvirtd.md)
- [libvirt started a domain without drainless disks on a host that was reported safe](bugs/libvirt/plain-domain-starts-on-safe-host.md)
- [A power loss in a boot outdated an image, although no guest had run](bugs/libvirt/power-loss-in-boot-outdates-image.md)
- [Any process of QEMU's group was served on a domain's disk socket](bugs/libvirt/qemu-group-reaches-disk-socket.md)
- [A reboot lost a save that no controller had heard of](bugs/libvirt/reboot-loses-unreported-save.md)
- [An older image with the latest id ran if its rings had no checksum](bugs/libvirt/relabeled-image-without-checksum.md)
- [A relabeled older image ran if the agent was replaced while it was restored as paused](bugs/libvirt/relabeled-paused-image-outlasts-reload.md)
- [The monitor could resume a released source whose guest had no started disk](bugs/libvirt/released-source-without-started-disk.md)
- [A reload of the agent during a save crashed QEMU 11.1](bugs/libvirt/reload-during-save-crashes-qemu.md)
- [After a restore of the controllers, the leader never heard of the hosts' saved images](bugs/libvirt/restore-drops-reports-of-saved-images.md)
- [A restore of the controllers excluded each rebooted host that ran a domain](bugs/libvirt/restore-refuses-rebooted-libvirt-host.md)
- [A confirmation of the records stranded every saved domain](bugs/libvirt/restore-strands-saved-domain.md)
- [A restore with a misspelled socket directory hung](bugs/libvirt/restore-with-wrong-socket-hangs.md)
- [A restore of the controllers outdated an image after two snapshots](bugs/libvirt/restored-records-lack-snapshots-of-saved-domain.md)
- [A resume without the lease ran a released source beside its destination](bugs/libvirt/resume-without-lease-runs-two-copies.md)
- [A domain could not return to the host that it had just left](bugs/libvirt/return-meets-previous-migration.md)
- [After a failed migration, the switches sent a domain's frames to its destination](bugs/libvirt/rollback-leaves-switches-at-destination.md)
- [A domain that was saved after the removal of a disk could not be restored](bugs/libvirt/save-after-disk-removal-loses-guest.md)
- [The controller dropped the image of a domain whose arrival it had not recorded](bugs/libvirt/save-after-unreported-migration-is-refused.md)
- [A restored guest was killed if it started a disk before libvirt had finished the restore](bugs/libvirt/save-during-driver-start-is-refused.md)
- [A save crashes QEMU 11.1 while a paused domain's disk is disconnected](bugs/libvirt/save-in-paused-reconnect.md)
- [A save with the persistent XML could not be restored](bugs/libvirt/save-with-xml-drops-image-id.md)
- [A snapshot of a suspended domain failed](bugs/libvirt/snapshot-of-suspended-domain-fails.md)
- [An older image with the latest XML ran if its guest had just woken from a suspend](bugs/libvirt/suspended-older-image-runs-on-newer-disks.md)
- [A domain that needed more than `--max-throttle` copied its memory for an hour](bugs/libvirt/unconverging-domain-is-never-refused.md)
- [The hook accepted a reconnect timeout of 0](bugs/libvirt/zero-reconnect-timeout-is-accepted.md)

## bugs/network

- [A guest that left a broken bridge moved to a smaller MTU](bugs/network/broken-source-allows-smaller-mtu.md)
- [A destination's tap that had left its bridge stayed `verified`](bugs/network/detached-destination-tap-is-verified.md)
- [The evacuation of a host without its uplink blamed the destination](bugs/network/evacuation-blames-healthy-destination.md)
- [A host that lost its broadcasts stayed `verified`](bugs/network/lost-broadcast-stays-verified.md)
- [A migrated guest was unreachable from its former host while that host's agent was down](bugs/network/moved-guest-unreachable-from-source-bridge.md)
- [A network program that left a background process failed every start](bugs/network/network-program-with-child-fails.md)
- [A rate limit on the tap silently turned forwarding off](bugs/network/own-qdisc-disables-forwarding.md)
- [A partly broken source blamed a healthy destination](bugs/network/partly-broken-source-blames-destination.md)
- [Two hosts with one bad patch verified each other](bugs/network/patched-hosts-verify-each-other.md)
- [A rack without its uplink made healthy hosts `broken`](bugs/network/rack-fault-breaks-healthy-host.md)
- [A reload ended a network program's `check`](bugs/network/reload-forgets-program-check.md)
- [A wave passed a broken network if the other hosts were slow](bugs/network/slow-peers-hide-broken-network.md)
- [Slow third hosts kept a guest on a broken source](bugs/network/slow-third-hosts-refuse-a-move.md)
- [Taps changed the address of a bridge without an uplink](bugs/network/taps-change-bridge-address.md)
- [A guest moved to a `broken` host if the network had been `unverified`](bugs/network/unverified-destination-is-not-rechecked.md)
- [A wave passed a host that could create no tap](bugs/network/wave-passes-host-without-taps.md)

## bugs/qemu

- [An agent that died at the start of the dirty log aborted QEMU](bugs/qemu/agent-death-at-log-start-aborts-qemu.md)
- [An agent's crash lost console output](bugs/qemu/agent-restart-loses-console-output.md)
- [`vm attach` ignored the descriptor limits, and the new disk hung](bugs/qemu/attach-beyond-descriptor-limit-hangs-disk.md)
- [A disk that was hot-plugged on QEMU 10.0.13 kept its VM from moving to 11.1](bugs/qemu/attached-disk-cannot-leave-qemu-10-0.md)
- [Disks from `vm attach` lengthened the pause more than those from `vm create`](bugs/qemu/attached-disks-long-pause.md)
- [Nothing reported the agent's brief stops of a guest](bugs/qemu/brief-stops-are-unreported.md)
- [A cancelled migration made a UEFI guest's next variable abort QEMU 7.2](bugs/qemu/cancel-leaves-uefi-flash-inactive.md)
- [`vm console --follow` replaced valid characters](bugs/qemu/console-follow-corrupts-utf8.md)
- [`vm console --follow` could skip the beginning of a new boot's output](bugs/qemu/console-follow-skips-new-boot.md)
- [A console took a read error for the end of its input](bugs/qemu/console-ignores-read-error.md)
- [Console input could hang a VM](bugs/qemu/console-input-hangs-vm.md)
- [A guest that was adopted while suspended took no console input](bugs/qemu/console-input-refused-after-suspend.md)
- [An agent restart made the guest receive console input twice](bugs/qemu/console-input-repeats-after-agent-restart.md)
- [JSON output passed a guest's C1 controls to the terminal](bugs/qemu/console-json-passes-controls.md)
- [Console output was lost at an agent restart with a full runtime directory](bugs/qemu/console-output-lost-in-full-directory.md)
- [A repeated console request was typed into a new VM of the same name](bugs/qemu/console-request-reaches-recreated-vm.md)
- [A repeated console request typed its input again after a migration](bugs/qemu/console-request-repeats-after-migration.md)
- [A console command that timed out reported success for unsent input](bugs/qemu/console-timeout-drops-input.md)
- [A disk that the guest released during the pre-copy returned on the destination](bugs/qemu/ejected-disk-returns-after-migration.md)
- [A guest took no console input while its host's runtime directory was full](bugs/qemu/full-host-refuses-console-input.md)
- [A guest froze when its pre-copy stalled after the first round](bugs/qemu/guest-freezes-in-stalled-precopy.md)
- [An idle guest with mostly zero memory rolled back in every migration to a busy host](bugs/qemu/idle-qemu-guest-rolls-back.md)
- [A Linux guest with 16 disks pauses for 170 ms or more](bugs/qemu/many-disks-long-pause.md)
- [A pause of 5 s was reported as 0.56 s](bugs/qemu/many-queues-long-pause.md)
- [A drain paused a guest with 256 queues again and again](bugs/qemu/many-vcpus-drain-never-ends.md)
- [With 16 multifd channels, QEMU could stop a guest with its whole hot set unsent](bugs/qemu/multifd-channels-put-hot-set-in-pause.md)
- [A guest with a NIC that booted on QEMU 10.0.13 was paused in each failed move to 11.1](bugs/qemu/nic-guest-cannot-leave-qemu-10-0.md)
- [QEMU 7.2 exits when its agent restarts in quick succession](bugs/qemu/old-qemu-exits-in-rapid-agent-restarts.md)
- [A TCG guest that leaves a host of an earlier release can lose a write](bugs/qemu/old-source-misses-tcg-writes.md)
- [The pause of a QEMU VM grows with its queues](bugs/qemu/pause-grows-with-queue-count.md)
- [A paused QEMU reconnected without end after an agent restart](bugs/qemu/paused-qemu-reconnect-loop.md)
- [QEMU before 9.1 aborts if dirty logging ends after a missed disconnect](bugs/qemu/qemu-aborts-after-missed-disconnect.md)
- [A QEMU that died with its agent after Commit left the VM paused](bugs/qemu/qemu-dead-with-agent-leaves-vm-paused.md)
- [With the usual descriptor limit, a QEMU VM with many queues never booted](bugs/qemu/qemu-descriptor-limit-hangs-boot.md)
- [A confined QEMU could give itself real-time priority](bugs/qemu/qemu-takes-real-time-priority.md)
- [A migrated guest with a NIC crashed QEMU at its next reboot](bugs/qemu/reboot-after-migration-kills-nic-guest.md)
- [QEMU crashed at a reset with a pending detachment, under a frozen agent that was killed](bugs/qemu/reboot-with-pending-detach-crashes-qemu.md)
- [A BIOS guest that was once suspended could not power off](bugs/qemu/resumed-guest-cannot-power-off.md)
- [A migration killed a guest that had a ring in ROM](bugs/qemu/ring-in-rom-aborts-qemu.md)
- [QEMU 11.1 crashes when it saves a disconnected disk](bugs/qemu/save-without-agent.md)
- [Two helper processes had one name, so QEMU 7.2 lost its protection](bugs/qemu/socket-holders-shared-a-name.md)
- [The destination probed the store inside a QEMU guest's pause](bugs/qemu/store-probe-inside-qemu-pause.md)
- [The rollback killed a guest that had suspended during pre-copy](bugs/qemu/suspend-in-precopy-aborts-qemu.md)
- [A guest that was once suspended to RAM ignored `vm stop`](bugs/qemu/suspended-guest-cannot-stop.md)
- [A suspended guest did not have a disk that `vm attach` had given it](bugs/qemu/suspended-guest-misses-attached-disk.md)
- [QEMU 10.0 aborted the boot of a TCG guest](bugs/qemu/tcg-boot-aborts-on-10-0.md)
- [A busy TCG guest pauses for longer than `--max-pause`](bugs/qemu/tcg-comparison-exceeds-max-pause.md)
- [A slow destination lengthens a TCG guest's pause](bugs/qemu/tcg-first-round-compared.md)
- [A TCG guest with one vCPU lost a kick](bugs/qemu/tcg-one-vcpu-loses-notification.md)
- [TCG's padding stalls a guest at the start of a migration](bugs/qemu/tcg-padding-stall.md)
- [A migration of a TCG guest lost stores to its memory](bugs/qemu/tcg-stale-page-on-11-1.md)
- [The test guest's shell dropped the start of a command](bugs/qemu/test-shell-drops-partial-command.md)
- [A guest that wrote a UEFI variable frequently had no variable saved](bugs/qemu/uefi-frequent-writer-never-saved.md)
- [Completed writes of a UEFI variable are lost at a power loss](bugs/qemu/uefi-variable-lost-at-power-loss.md)
- [An ended guest's UEFI variables were only in its agent's memory](bugs/qemu/uefi-variables-lost-in-agent-restart.md)
- [A migration lost the UEFI variables that were written during pre-copy](bugs/qemu/uefi-variables-lost-in-precopy.md)
- [A UEFI guest stayed frozen for up to 16 s after its agent's return](bugs/qemu/uefi-write-waits-for-next-retry.md)
- [A guest with UTF-16 text in its memory migrated at 64 KiB per round trip](bugs/qemu/utf16-memory-slows-precopy.md)
- [A guest lost its panic device on a host of 58714f6](bugs/qemu/visit-to-old-host-removes-panic-device.md)
- [A BIOS guest that woke before its agent reacted missed every later hot-plug](bugs/qemu/woken-guest-misses-hot-plug.md)
- [A woken guest shut itself down](bugs/qemu/woken-guest-powers-off.md)
- [The agent could suspend a guest that had just woken](bugs/qemu/woken-guest-suspended-again.md)
- [A QEMU guest that rewrote many zero pages was paused with all of them](bugs/qemu/zero-pages-roll-back-precopy.md)
- [A QEMU guest that rewrote zero pages was throttled, or sent hundreds of rounds](bugs/qemu/zero-pages-stall-qemu-precopy.md)
- [A QEMU guest that rewrote zero pages was refused for a link that was not slow](bugs/qemu/zero-pages-understate-link.md)

## bugs/security

- [The audit log took another certificate's call for a repetition](bugs/security/audit-merges-certificates.md)
- [The audit log omitted the refused calls of nodes](bugs/security/audit-omits-refused-nodes.md)
- [The refusal of a backdated replacement advised another replacement](bugs/security/backdated-replacement-certificate-is-refused.md)
- [A node was refused for 10 s after its clock stepped back](bugs/security/clock-step-refuses-node.md)
- [An early clock at the boot kept the daemons down](bugs/security/early-clock-stops-units.md)
- [A Go client never used its new certificate after a refusal](bugs/security/go-client-stays-revoked.md)
- [Any host certificate can attract VMs](bugs/security/host-attracts-vms.md)
- [A host is trusted for its capacity and its pool](bugs/security/host-declares-its-capacity.md)
- [`pki issue` left the grant key in a host's credentials](bugs/security/issue-keeps-grant-key.md)
- [After a restore, the grant of a failed attempt took the VM from its owner](bugs/security/k30-failed-grant-takes-vm-after-restore.md)
- [`--log-level warn` turned the audit log off](bugs/security/log-level-disables-audit.md)
- [Replacing the root in `ca.crt` by the issuing CA undid a revocation](bugs/security/narrowed-anchor-undoes-revocation.md)
- [One store node could make its peers rebuild everything](bugs/security/peer-forces-rebuilds.md)
- [`pki init` replaced the keys of an authority](bugs/security/pki-init-overwrites-keys.md)
- [A power loss after `pki issue` left the new key beside the old certificate](bugs/security/power-loss-splits-issued-credentials.md)
- [`pki request` certified a stolen key again](bugs/security/request-keeps-stolen-key.md)
- [`pki revoke` revoked nothing if the issuer's clock was ahead](bugs/security/revocation-depends-on-issuer-clock.md)
- [`pki revoke` of a mistyped node succeeded](bugs/security/revocation-of-mistyped-node-succeeds.md)
- [A revoked operator's export blamed the store](bugs/security/revoked-export-blames-the-store.md)
- [A revoked operator could confirm restored records](bugs/security/revoked-operator-confirms-restore.md)
- [A revoked operator could confirm rolled-back records while no store node ran](bugs/security/revoked-operator-confirms-rolled-back-records.md)
- [A revoked serial number excluded a host of the next CA](bugs/security/revoked-serial-excludes-host-of-new-ca.md)
- [Many revocations by serial number made a restore undo later ones](bugs/security/serial-revocations-do-not-survive-restore.md)
- [A controller that waited for etcd audited no call](bugs/security/starting-controller-audits-nothing.md)
- [A store node with a revocation redialed a slow controller without backoff](bugs/security/store-redials-slow-controller-without-backoff.md)
- [A cluster without a disk or VM kept its revocations from the nodes](bugs/security/unused-cluster-keeps-revocations-from-nodes.md)
- [A confined VMM could read its agent's key](bugs/security/vmm-reads-node-key.md)

## bugs/store

- [`store abandon` of a node that runs without its mount ends no wait](bugs/store/abandon-of-unmounted-node-keeps-waiting.md)
- [Without a spare node, `store abandon` did not end the wait for a damaged block](bugs/store/abandon-without-spare-keeps-waiting.md)
- [Moves that waited for an absent host stopped the rebuilds of other disks](bugs/store/blocked-moves-stop-other-rebuilds.md)
- [Store nodes on btrfs exited at half of their capacity](bugs/store/btrfs-enospc-crash-loop.md)
- [Links that are 80% used recover late from a scan, or a store node's restart or freeze](bugs/store/busy-links-recover-late.md)
- [A node that had missed a discard and new writes filled up in its catch-up](bugs/store/catch-up-fills-node-before-discards.md)
- [The periodic catch-up keeps a slow store node slow](bugs/store/catch-up-keeps-slow-node-slow.md)
- [The choice among one segment's survivors discarded those of another](bugs/store/choice-of-survivors-applies-to-all-segments.md)
- [A clone of a snapshot from before a discard filled the store](bugs/store/clone-of-trimmed-disk-fills-store.md)
- [With closed records, `cluster status` reported no degraded segment](bugs/store/closed-status-reports-healthy-disks.md)
- [A replaced voter was forgotten while it was a connected learner](bugs/store/connected-learner-forgets-former-voter.md)
- [A corrupt replay on one voter was never repaired](bugs/store/corrupt-replay-is-never-repaired.md)
- [After `disk recover` from a survivor with a lost commit, that commit's blocks read as zeros](bugs/store/damaged-survivor-reads-zeros.md)
- [A store node exited at its descriptor limit](bugs/store/descriptor-limit-crashes-node.md)
- [A discarded copy dropped its store positions](bugs/store/discarded-copy-drops-positions.md)
- [Discards of single blocks took 6 GiB of index per TiB](bugs/store/discards-grow-memory.md)
- [Small discards filled the nodes](bugs/store/discards-stop-overwrites.md)
- [A drain or `store maintenance` released the target of a proposed move](bugs/store/drain-misses-proposed-move.md)
- [A dropped election kept a segment from being rebalanced](bugs/store/dropped-election-blocks-rebalance.md)
- [A node was released although another's own firewall dropped its packets to an idle host](bugs/store/egress-filter-gets-permit.md)
- [An empty directory counted as the search of a former replica](bugs/store/empty-former-replica-loses-block.md)
- [An empty store node ended the wait for a recovery after a restore](bugs/store/empty-survivor-ends-restore-wait.md)
- [A rebuild on the same node gave up that node's previous directory](bugs/store/empty-voter-loses-block.md)
- [An eviction made `store remove` fail for some seconds](bugs/store/eviction-refuses-removal.md)
- [A failover forgot that a store node was slow or flapping](bugs/store/failover-forgets-unhealthy-store.md)
- [A new boot completed a flush before it had fenced the old one](bugs/store/flush-completes-before-fence.md)
- [A store node refuses the position of a wrongly confirmed host that keeps its VM (open)](bugs/store/forgotten-start-supersedes-running-owner.md)
- [A log of four files on a full file system did not start](bugs/store/four-file-log-cannot-start.md)
- [A full log may have no room for the checkpoint after a lost commit](bugs/store/full-log-cannot-checkpoint-after-loss.md)
- [A full log that had lost its superblock could not start, or dropped intact commits](bugs/store/full-log-without-superblock.md)
- [A nearly full node admitted eight writes a second](bugs/store/full-node-admits-eight-writes-a-second.md)
- [Full voters stored the writes of one peer without their data](bugs/store/full-nodes-adopt-refused-writes.md)
- [A guest with full queues of large reads never migrated over a slower link](bugs/store/full-read-queues-never-migrate.md)
- [A full store refused hot-plug for lack of a quorum](bugs/store/full-store-refuses-hot-plug.md)
- [A full store stops the writes of every guest](bugs/store/full-store-stops-guests.md)
- [After a power loss, full store nodes gave no replica away](bugs/store/full-unverified-replicas-serve-no-copy.md)
- [Full voters were not replaced while a cold start waited for them](bugs/store/full-voters-are-never-replaced.md)
- [A grown disk filled three store nodes and stalled beside empty ones](bugs/store/grown-disk-stalls-beside-empty-nodes.md)
- [A burst of new connections delayed every request of a store node](bugs/store/handshake-burst-delays-requests.md)
- [A drain left large reads at 5 s for good](bugs/store/hedged-reads-collapse-after-drain.md)
- [`HELD` did not count discarded blocks until the segment's next write](bugs/store/held-ignores-discard.md)
- [Later reads hid a hung one, and maintenance had no timer](bugs/store/hung-read-is-hidden.md)
- [A cut between a store node and the host of an idle guest did not show](bugs/store/idle-host-cut-is-healthy.md)
- [The scrub of an idle node grew the log until the node refused fences](bugs/store/idle-scrub-fills-log.md)
- [An import over a disk with a snapshot filled the store](bugs/store/import-over-snapshot-fills-store.md)
- [An interrupted return of a data directory ended the wait for it](bugs/store/interrupted-return-forgets-former-voter.md)
- [After `disk recover`, a segment without a survivor read as zeros](bugs/store/k16-lost-segment-reads-zeros.md)
- [A superseded owner verified a replica that had lost its successor's writes](bugs/store/k18-superseded-owner-verifies-replica.md)
- [The merged positions that 0.2.0 left for a stopped disk counted as exact](bugs/store/k22-early-state-counts-as-exact.md)
- [`store maintenance` released a voter just after an idle guest's host had lost its link to another](bugs/store/k43-maintenance-misses-idle-cut.md)
- [After an orderly restart beside a dead voter, a disk waited for `store abandon`](bugs/store/k59-orderly-restart-waits-for-abandon.md)
- [With one voter down, a backlog on the second filled the third](bugs/store/k63-reads-wait-beside-a-full-voter.md)
- [After `store abandon`, the original directory returns and a read waits again](bugs/store/k66-returned-directory-renews-wait.md)
- [A replica that had missed writes was reported healthy if the VM had migrated since](bugs/store/lagging-replica-is-healthy-after-migration.md)
- [A replica that joins between a guest's end and its report gets no exact position](bugs/store/late-end-report-leaves-new-voter-unverified.md)
- [The controller deleted the only intact copy of a block](bugs/store/learner-gives-up-block.md)
- [A learner gave up every block of a badly corrupt source at once](bugs/store/learner-skips-wait-for-intact-voter.md)
- [A move waits for a connected node that was rolled back](bugs/store/learner-waits-for-connected-node.md)
- [After `disk recover`, a lost index chunk read as zeros if its range was once discarded](bugs/store/lost-chunk-over-discard-reads-zeros.md)
- [`disk recover` found nothing to recover for a chunk that waited for it](bugs/store/lost-index-chunk-is-unrecoverable.md)
- [A node that lost a file of index pages filled up during its repair](bugs/store/lost-index-file-fills-node.md)
- [Repair of lost versions filled a store node](bugs/store/lost-versions-bypass-repair-limit.md)
- [A VM with many busy disks delays the other VMs of its host](bugs/store/many-disks-delay-quiet-neighbor.md)
- [Merged positions counted as exact during an upgrade](bugs/store/merged-positions-count-as-exact.md)
- [A migration hid a cut between a host and a store node](bugs/store/migration-hides-host-cut.md)
- [A replay that exceeds the free space stalls its disk](bugs/store/migration-replay-fills-store.md)
- [Moves gave a healthy disk's quorum to nodes that its host could not reach](bugs/store/moves-leave-host-without-quorum.md)
- [A voter that its host reached only with small packets counted as healthy](bugs/store/mtu-black-hole-gets-permit.md)
- [A new configuration made a voter that lacked a write count as complete](bugs/store/new-configuration-forgets-lacking-blocks.md)
- [With three failure domains, a new node got half of its share](bugs/store/new-node-in-rack-gets-no-share.md)
- [A rebuild waited for an old agent without saying so](bugs/store/old-agent-with-stopped-disk-blocks-rebuild.md)
- [Under a backup of 0.4.0, a recovery that was given up still replaced the later one](bugs/store/old-backup-leaves-recoveries-unordered.md)
- [The wait for a former replica of release 1396873 named no remedy that worked](bugs/store/old-former-replica-blocks-removal.md)
- [A stopped disk waited for one absent node after 64 restarts of another](bugs/store/old-stopped-disk-waits-for-one-node.md)
- [A node was released although another's packets did not reach an idle host](bugs/store/one-way-cut-gets-permit.md)
- [An accepted `disk import --overwrite` overwrote a part of the disk and then failed at 80%](bugs/store/overwrite-import-stops-at-bulk-limit.md)
- [A running owner cannot verify a new voter that has never answered it (open)](bugs/store/owner-lacks-position-of-new-voter.md)
- [Unaligned zero ranges behind a waiting replay filled the store nodes](bugs/store/partial-zeroes-bypass-replay-bound.md)
- [A store node may stop while another voter has yet to catch up](bugs/store/permit-precedes-catch-up.md)
- [Positions lost by order or merge, and an interrupted import](bugs/store/positions-lost-by-order-or-merge.md)
- [The promotion of a dead learner stalled a segment with two complete replicas](bugs/store/promotion-of-dead-learner-stalls-segment.md)
- [A few seconds of read errors excluded files from compaction until a restart](bugs/store/read-errors-stop-compaction.md)
- [A read waited for a dead node after read errors had ended](bugs/store/read-waits-for-dead-node-after-read-errors.md)
- [A rebuild ended as healthy without most of its data](bugs/store/rebuild-ends-without-data.md)
- [A rebuild onto a slow disk kept the whole difference in memory](bugs/store/rebuild-memory-is-unbounded.md)
- [`disk recover` spent one tick on each trimmed chunk of a survivor's retired blocks](bugs/store/recover-crawls-through-trimmed-chunks.md)
- [`disk recover` deleted the data of a survivor that had just begun to copy again](bugs/store/recover-deletes-retired-blocks.md)
- [`disk recover` discarded a connected learner that had the latest writes](bugs/store/recover-discards-learner.md)
- [`disk recover` does not return if its survivor notices lost index pages only during the copy](bugs/store/recover-waits-for-unnoticed-lost-chunk.md)
- [A recovery filled full nodes and never ended](bugs/store/recovery-fills-full-nodes.md)
- [A disk did not recover on full nodes after a loss of power](bugs/store/recovery-on-nodes-without-a-free-file.md)
- [A recovery's plan marked a disk as incomplete](bugs/store/recovery-plan-changes-import-state.md)
- [A recovery after a restore reused a generation](bugs/store/recovery-reuses-generation.md)
- [A drain left small reads at 3 s for good](bugs/store/redundant-reads-collapse-after-drain.md)
- [A migration stayed in progress while replicas refused its grant](bugs/store/registration-waits-for-unverified-voter.md)
- [A removal counted the space of nodes that cannot take its replicas](bugs/store/removal-counts-unusable-space.md)
- [`store remove` waited in a cluster without space](bugs/store/removal-from-full-cluster-hangs.md)
- [`store remove` waited if no replica fitted on nodes below 82%](bugs/store/removal-without-space-still-waits.md)
- [A repeated command to cut made replicas drop a ready snapshot](bugs/store/repeated-cut-deletes-snapshot.md)
- [A node that returned empty at a new address was replaced as unreachable](bugs/store/replaced-node-at-new-address-is-unreachable.md)
- [A replayed partial write was merged into a later write](bugs/store/replayed-partial-write-mixes-block.md)
- [An owner with a stopped disk verifies no replica that joined after the stop](bugs/store/replica-joined-after-disk-stop-stays-unverified.md)
- [After a restart, compaction took some dead files for full ones](bugs/store/restart-counts-moves-twice.md)
- [A restart made a node forget that it had lost index pages](bugs/store/restart-forgets-lost-index-pages.md)
- [A restart made a node forget its missing log files](bugs/store/restart-forgets-missing-blocks.md)
- [A node was released although another had just lost its connection to an idle host](bugs/store/restart-in-cut-gets-permit.md)
- [Failed starts erased the evidence of a rollback](bugs/store/restart-loop-hides-rollback.md)
- [`disk restore` ignored the size of the overlays](bugs/store/restore-of-overlay-fills-store.md)
- [After a restore, a restarted store node refused the position of a running VM](bugs/store/restored-admission-supersedes-running-owner.md)
- [Restored records confirmed the boot of a source that had forgotten a move](bugs/store/restored-controller-confirms-forgetful-source.md)
- [A stall after a restore told the operator to start a controller](bugs/store/restored-stall-names-wrong-remedy.md)
- [A start that found a lost commit and resumed a checkpoint let the next start reuse a live file](bugs/store/resumed-checkpoint-frees-live-file.md)
- [A rolled-back node voted after one second](bugs/store/rolled-back-node-votes.md)
- [A scan could leave a shared page without an owner](bugs/store/scan-skips-shared-page.md)
- [A recovery after 135,000 scattered requests filled three nodes](bugs/store/scattered-trim-makes-recovery-copy-segment.md)
- [A restart during the rebuild after a seal gap destroyed the only intact copy](bugs/store/seal-gap-loses-intact-copy.md)
- [A peer's read error left a restarted replica unverified](bugs/store/segment-stays-below-three-voters.md)
- [After a start with a truncated log file, the next start reused another file with live data](bugs/store/short-file-frees-live-file.md)
- [A short rollback and a lost host lost a completed write](bugs/store/short-rollback-loses-write.md)
- [One scan left the reads of all hosts at a second](bugs/store/short-scan-slows-all-hosts-for-good.md)
- [Two short sessions made replicas "unreachable from the disk's host"](bugs/store/short-sessions-report-unreachable-host.md)
- [A silent store node cost every queued clone 10 s](bugs/store/silent-node-slows-queued-clones.md)
- [A snapshot made a node with a damaged log delete the last intact copy of a block](bugs/store/snapshot-empties-last-intact-copy.md)
- [A segment whose snapshots held more than its size was rebalanced without end](bugs/store/snapshots-make-moves-endless.md)
- [A source that is rolled back to before a joint version](bugs/store/source-rolled-back-before-joint-version.md)
- [After a short stall, reads wait for a slow replica for as long as it is slow](bugs/store/stall-ends-hedging-of-slow-replica.md)
- [A stalled VM no longer named the path MTU](bugs/store/stall-omits-path-mtu.md)
- [A start that was stopped before its guest ran made the disk's positions inexact](bugs/store/stopped-start-loses-exact-positions.md)
- [`store remove` ignored disks without a record](bugs/store/store-remove-ignores-orphans.md)
- [Transient read errors made a recovery overwrite intact blocks](bugs/store/transient-read-error-loses-blocks.md)
- [A trim behind a waiting write made the next boot rewrite every trimmed MiB](bugs/store/trim-of-full-store-blocks-recovery.md)
- [Two damaged pages discarded an acknowledged commit](bugs/store/two-damaged-pages-lose-write.md)
- [Two voters that both miss more than 256 seals leave no quorum (open)](bugs/store/two-seal-gaps-leave-no-quorum.md)
- [Reads queue on two slow links although the third node could send every payload](bugs/store/two-slow-nodes-keep-getting-reads.md)
- [An unknown snapshot kept its disk degraded](bugs/store/unknown-snapshot-keeps-disk-degraded.md)
- [A move onto a node that accepted no connection never ended](bugs/store/unreachable-learner-is-never-abandoned.md)
- [A replica that nothing could reach counted as healthy](bugs/store/unreachable-replica-is-healthy.md)
- [Index pages that failed at the first start skipped the repair of a 0.4.0 log](bugs/store/unreadable-index-skips-upgrade-repair.md)
- [An unreadable parity page kept a node from starting](bugs/store/unreadable-parity-page-blocks-start.md)
- [A disk that was never used was not rebuilt while any host was disconnected](bugs/store/unused-disk-waits-for-any-host.md)
- [Useless hedges fill a host's busy link in a burst](bugs/store/useless-hedges-fill-busy-link.md)
- [A destination that had lost the store during pre-copy got the VM](bugs/store/vm-trapped-on-host-without-store.md)
- [Overwrites behind a waiting replay filled the store nodes](bugs/store/waiting-replay-fills-store.md)
- [A wipe during a removal by 58714f6 stalled a disk](bugs/store/wipe-during-old-removal-stalls-disk.md)
- [One burst of overwrites keeps a 74% full store at a fraction of its load](bugs/store/write-backlog-pins-store-at-limit.md)

## bugs/testing

- [The audit took a late rebalance for an unfinished rebuild](bugs/testing/audit-takes-late-move-for-unfinished-rebuild.md)
- [Both fleet benchmarks had stopped working](bugs/testing/fleet-benchmark-had-unsigned-segments.md)
- [A launcher still answered after a test's power-off](bugs/testing/launcher-answers-after-power-off.md)
- [CI's libvirt test needed only one pending request](bugs/testing/libvirt-short-form-lacks-full-queues.md)
- [A mutation reported a snapshot that it had not taken](bugs/testing/mutation-reported-an-untaken-cut.md)
- [The random network test failed under the race detector](bugs/testing/network-test-races-with-a-probe.md)
- [coretest takes a scheduled poll for a missed wake-up](bugs/testing/poll-is-taken-for-a-missed-wake-up.md)
- [The simulation reported a correct wait as a violation](bugs/testing/simulation-never-abandons-empty-snapshot.md)
- [The test of stored data exported before its replicas had caught up](bugs/testing/stored-data-test-exports-before-a-quorum.md)
- [The race detector crashed in a test with virtual time](bugs/testing/synctest-crashes-race-detector.md)
- [The test guest dropped its own replies](bugs/testing/test-guest-drops-replies.md)

## bugs/waves

- [After the abort of a restored wave, a host got a second hook beside its first](bugs/waves/aborted-restored-wave-allows-second-hook.md)
- [Accepted old records resumed an aborted wave](bugs/waves/accepted-records-resume-old-wave.md)
- [`wave acknowledge` returned a suspect to service](bugs/waves/acknowledge-clears-suspect.md)
- [`wave acknowledge` did not end the wait for a reboot](bugs/waves/acknowledge-does-not-end-reboot-wait.md)
- [`wave acknowledge` left a renamed machine released](bugs/waves/acknowledgement-misses-new-name.md)
- [A host whose agent died during `host confirm-down` was confirmed while its guests ran](bugs/waves/agent-dies-during-confirmation.md)
- [An agent's restart turned a stall from before the wave into a halt](bugs/waves/agent-restart-repeats-old-stall.md)
- [A handoff at a barrier waits for a leader](bugs/waves/barrier-waits-for-a-leader.md)
- [A canceled start killed the launcher, which hid the host's guests](bugs/waves/cancelled-start-kills-launcher.md)
- [`host drain` waited for ever for a host that was confirmed down under an earlier leader](bugs/waves/confirmed-host-blocks-drain-after-failover.md)
- [The reboot of a controller or store node did not count](bugs/waves/controller-reboot-is-not-counted.md)
- [A retry ended an operator's cordon](bugs/waves/cordon-forgotten-by-retry.md)
- [A crash replaced the acknowledgement of a patch](bugs/waves/crash-replaces-acknowledgement.md)
- [A guest that had crashed halted a wave at each move](bugs/waves/crashed-guest-halts-wave.md)
- [A wave suspended the rebuild of a dead machine](bugs/waves/dead-machine-is-not-rebuilt.md)
- [A deferred Hello counted as an absent node](bugs/waves/deferred-hello-halts-wave.md)
- [The health check skipped the store](bugs/waves/done-host-cannot-reach-store.md)
- [A drain exited with 0 before the check of a disconnected VM](bugs/waves/drain-ends-without-network-check.md)
- [A drain gave up half a second before its host was safe](bugs/waves/drain-gives-up-before-its-permit.md)
- [A drain disconnected every VM, and exited with 0](bugs/waves/drain-misses-disconnected-vm.md)
- [A drain and a wave both exited with 0 after a loss](bugs/waves/drain-misses-lost-vm.md)
- [`host drain` omitted the requests that its last migrations had delayed](bugs/waves/drain-omits-delayed-requests.md)
- [`host drain` called an occupied host safe](bugs/waves/drain-reports-occupied-host-safe.md)
- [A drain waited for a machine that could never be safe](bugs/waves/drain-waits-for-impossible-quorum.md)
- [A drain waited 30 s for a VM that had moved again](bugs/waves/drain-waits-for-vm-that-moved-on.md)
- [Two draining machines of one quorum were safe at once](bugs/waves/draining-hosts-both-safe.md)
- [A host whose name has two addresses was confirmed down while its guests ran](bugs/waves/dual-stack-name-hides-guests.md)
- [During the upgrade, a failed wave had no `problems`](bugs/waves/earlier-leader-hides-problems.md)
- [An uncordon during a planned reboot made a patched host a suspect](bugs/waves/early-uncordon-makes-suspect.md)
- [A new VM took a wave's reserved memory](bugs/waves/failover-frees-reservation.md)
- [A failover hid a lost VM from its wave](bugs/waves/failover-hides-lost-vm.md)
- [A failover made a healthy patched host a suspect](bugs/waves/failover-makes-healthy-host-suspect.md)
- [After a restore and a failover, the end of a hook was refused](bugs/waves/failover-refuses-adopted-hook.md)
- [A failover to an earlier release dropped a wave's guards](bugs/waves/failover-to-old-leader-drops-wave-guards.md)
- [`host confirm-down` accepts a host whose agent is silent (fixed unless it is isolated)](bugs/waves/frozen-host-is-confirmed-down.md)
- [A group's budget overflowed the leader's stack](bugs/waves/group-budget-overflows-leader-stack.md)
- [Ctrl-C or a closed terminal ended the launcher, which hid the guests](bugs/waves/group-signal-ends-launcher.md)
- [A VM that grew during a patch failed its former host](bugs/waves/grown-vm-fails-former-host.md)
- [A halted wave finished by itself, and exited with 0](bugs/waves/halted-wave-exits-with-zero.md)
- [The patch timeout killed a hook of a paused wave that had also halted](bugs/waves/halted-wave-kills-hook.md)
- [No command ended the held copy of a deleted VM](bugs/waves/held-copy-of-deleted-vm-blocks-drain.md)
- [`host remove` ended the release of a drained machine](bugs/waves/host-remove-ends-drain-release.md)
- [`host remove` ended a host's cordon](bugs/waves/host-remove-ends-reboot-guard.md)
- [`host remove` ended the release of a machine that was about to reboot](bugs/waves/host-remove-ends-store-release.md)
- [`host remove` ended a release while a store node reconnected](bugs/waves/host-remove-ignores-reconnecting-node.md)
- [`host remove` advised to power off a machine that was off](bugs/waves/host-remove-refused-after-failover.md)
- [A store node stayed released after its reboot](bugs/waves/hostless-release-outlasts-reboot.md)
- [The HTML report of a wave that lost a VM was green](bugs/waves/html-report-shows-lost-vm-as-success.md)
- [An agent with an invalid certificate was confirmed down while it ran](bugs/waves/invalid-certificate-hides-agent.md)
- [A confirmation of restored records forgot a running patch](bugs/waves/k10-confirmation-forgets-patch.md)
- [A wave over one host had no proof, and did not say so](bugs/waves/k45-wave-succeeds-without-proof.md)
- [`host confirm-down` accepted a host that still wrote to the store](bugs/waves/k9-confirm-down-of-running-host.md)
- [The largest `--stall-timeout` made a healthy host a suspect](bugs/waves/largest-stall-timeout-halts-wave.md)
- [A crash during a hook counted as its reboot](bugs/waves/late-reboot-after-crash.md)
- [A reboot during a hook counted if the leader learned of it late](bugs/waves/late-reboot-flag-defeated.md)
- [A second wave forgot the open patch of an aborted one](bugs/waves/later-wave-forgets-open-patch.md)
- [Leads that the tester of waves saw once](bugs/waves/leads-of-the-wave-tester.md)
- [`store maintenance` accepted a node that was only cut off](bugs/waves/maintenance-accepts-cut-off-store.md)
- [`store maintenance` skipped its check after a failover](bugs/waves/maintenance-unchecked-after-failover.md)
- [A new disk was placed on two safe machines](bugs/waves/new-disk-on-safe-machines.md)
- [A new host name ended the wait for an acknowledgement](bugs/waves/new-host-name-ends-acknowledgement-wait.md)
- [A wave without reboots erased a drain's release](bugs/waves/no-reboot-wave-ends-release.md)
- [A finished wave kept a notice](bugs/waves/notice-outlives-wave.md)
- [The machines of two controllers of 58714f6 were both safe to reboot](bugs/waves/old-controllers-both-safe.md)
- [An old leader ignored a wave's stages and late reboots](bugs/waves/old-leader-ignores-wave-guards.md)
- [A wave patched two machines of a quorum of old store nodes](bugs/waves/old-store-nodes-both-safe.md)
- [A wave exited with 0 although its proof had left a VM paused](bugs/waves/paused-vm-does-not-fail-wave.md)
- [The patch timeout killed a hook of a paused wave](bugs/waves/paused-wave-kills-hook.md)
- [A deleted VM emptied a host's probe](bugs/waves/probe-skipped-for-deleted-vm.md)
- [Two cordoned machines of one quorum were safe at once](bugs/waves/queued-hosts-both-safe.md)
- [A wave exited with 0 although its patch had crashed a host](bugs/waves/quick-crash-of-empty-host-is-missed.md)
- [`vm reboot` stopped a VM that no host could start](bugs/waves/reboot-is-not-refused-without-host.md)
- [`vm reboot` during a wave lost the VM](bugs/waves/rebooted-vm-loses-reservation.md)
- [`disk recover` put a quorum on nodes that were safe to stop](bugs/waves/recovery-uses-released-machines.md)
- [A frozen agent was confirmed down beside a refused process](bugs/waves/refusal-hides-frozen-agent.md)
- [A refused agent turned off the checks of `host confirm-down`](bugs/waves/refused-agent-hides-guests.md)
- [A reinstalled machine had no quorum check](bugs/waves/reinstalled-machine-defeats-quorum-check.md)
- [A host with large labels was refused during its hook](bugs/waves/release-mark-exceeds-hello-limit.md)
- [A wave waited for good for the proof of a removed host](bugs/waves/removed-host-blocks-wave.md)
- [A store node with the name of a removed host could not be in a wave](bugs/waves/removed-host-hides-store-node.md)
- [A machine took VMs during its patch, under a reused name or after the removal of its own](bugs/waves/removed-name-ends-patch-guard.md)
- [A machine that was renamed during its hook could be uncordoned, or get a second hook](bugs/waves/renamed-machine-is-uncordoned-during-hook.md)
- [A machine that was renamed during its hook no longer counted as released](bugs/waves/renamed-machine-loses-release.md)
- [A suspect host stayed cordoned after a good patch](bugs/waves/repatched-host-stays-cordoned.md)
- [A repeated `wave acknowledge` returned a host to service before its reboot](bugs/waves/repeated-acknowledgement-cancels-reboot.md)
- [A repeated claim took further hosts](bugs/waves/repeated-claim-takes-more-hosts.md)
- [After a restore from before a wave, a host got a VM while its hook ran](bugs/waves/restore-forgets-later-wave.md)
- [A restore forgot the permit of a machine without an agent](bugs/waves/restore-forgets-permit-without-agent.md)
- [A restore cordoned hosts that no wave had reported safe](bugs/waves/restore-releases-hosts-that-were-never-safe.md)
- [After a restore, a second machine of a quorum was safe while the agent of the first was down](bugs/waves/restore-with-absent-agent-releases-second-machine.md)
- [A restored confirmation called an occupied host safe](bugs/waves/restored-confirmation-calls-host-safe.md)
- [After a restore, a reboot during a hook allowed VMs or a second hook](bugs/waves/restored-mark-ends-at-first-reboot.md)
- [A store node with a permit was called "in maintenance"](bugs/waves/restored-store-permit-is-hidden.md)
- [A restored wave listed an occupied host as safe](bugs/waves/restored-wave-lists-occupied-host-safe.md)
- [A resumed wave waited an hour for a stalled attempt](bugs/waves/resumed-wave-waits-for-stalled-attempt.md)
- [A wave waited for a controller that had been removed](bugs/waves/retired-controller-fails-wave.md)
- [A retried wave exited with 1 and tried no proof](bugs/waves/retried-wave-skips-final-proof.md)
- [A retry deadlocked a wave over shared machines](bugs/waves/retry-fails-healthy-host.md)
- [A retry ran the hook of a removed host](bugs/waves/retry-runs-hook-for-removed-host.md)
- [A revoked agent was confirmed down while it ran](bugs/waves/revoked-agent-hides-guests.md)
- [A rollout ignored the crash of a host of an earlier wave](bugs/waves/rollout-ignores-crashed-host.md)
- [A host was safe before its VMMs had exited](bugs/waves/safe-before-vmm-exit.md)
- [A host that was powered off as safe to reboot blocked cold starts](bugs/waves/safe-host-blocks-cold-starts.md)
- [Two safe hosts withdrew each other](bugs/waves/safe-hosts-block-each-other.md)
- [A host with several addresses was confirmed down while its guests ran](bugs/waves/second-address-hides-guests.md)
- [A machine with two agents was reported safe](bugs/waves/second-agent-leaves-machine-safe.md)
- [A second hook started before the first hook's reboot](bugs/waves/second-hook-before-reboot.md)
- [A hook held up other hosts with the same machine id](bugs/waves/shared-machine-id-blocks-other-hosts.md)
- [A stage that had shrunk did not halt its wave](bugs/waves/shrunk-stage-does-not-halt.md)
- [A wave of one stage skipped its canary if the sample VM was migrating or stopped](bugs/waves/single-stage-skips-canary.md)
- [A wave of one stage succeeded although no VM had run on its patch](bugs/waves/single-stage-succeeds-untested.md)
- [A wave over a store node kept an upgrade from ending](bugs/waves/store-wave-leaves-phantom-host.md)
- [A machine's new host took VMs before the patch's reboot](bugs/waves/successor-forgets-ordered-reboot.md)
- [Surveys stalled a large wave](bugs/waves/surveys-stall-a-large-wave.md)
- [Two notice hooks of one group ran at once](bugs/waves/two-notice-hooks-in-one-group.md)
- [A wave took every patched host out of service, and exited with 0](bugs/waves/unapproved-host-is-done.md)
- [`host uncordon` exited with 0 for a host that needed an approval](bugs/waves/uncordon-leaves-host-cordoned.md)
- [After an uncordon, every VM became a canary](bugs/waves/uncordon-makes-every-vm-a-canary.md)
- [An unreported stall escaped the I/O stall budget](bugs/waves/unreported-stall-escapes-budget.md)
- [Slow storage counted against the migration of a VM without a baseline](bugs/waves/vm-without-baseline-is-charged-for-slow-storage.md)
- [A wave accepted a store node without its file system](bugs/waves/wave-accepts-store-without-mount.md)
- [`wave plan` is inexact](bugs/waves/wave-plan-is-inexact.md)
- [`wave plan` missed a plain libvirt domain](bugs/waves/wave-plan-misses-foreign-domain.md)
- [A disconnected host was listed as safe](bugs/waves/withdrawn-host-listed-safe.md)

## decisions

- [The viewer role and the audit log](decisions/access.md)
- [Replacing an agent](decisions/agent-replacement.md)
- [Backup and restore of the controllers](decisions/backup-and-restore.md)
- [How the benchmark injects faults and judges them](decisions/benchmark-faults.md)
- [Making the benchmark measure and judge the product](decisions/benchmark-fidelity.md)
- [What the benchmark-only code was worth](decisions/benchmark-honesty.md)
- [The leader's work per step is bounded](decisions/bounded-leader-work.md)
- [Cells](decisions/cells.md)
- [Compatibility, and VMMs that are refused](decisions/compatibility.md)
- [Completion forwarding](decisions/completion-forwarding.md)
- [The completion gate](decisions/completion-gate.md)
- [Adopting VMs after a restore of etcd](decisions/controller-adoption.md)
- [The controller's decisions: one level-triggered core](decisions/controller-core.md)
- [Leadership, commits and failover](decisions/controller-failover.md)
- [Segment sizes and membership changes](decisions/controller-membership.md)
- [When to pause, and how to throttle](decisions/convergence.md)
- [Saving records, and checking it](decisions/core-invariants.md)
- [A damaged VM record](decisions/damaged-records.md)
- [Design reviews](decisions/design-review.md)
- [Growing, limiting and attaching disks online](decisions/disk-changes.md)
- [Importing and exporting disks](decisions/disk-images.md)
- [The store on a real disk](decisions/disk-path.md)
- [Where compaction puts live pages](decisions/engine-compaction.md)
- [A log with checkpoints inside it](decisions/engine-log.md)
- [The role of an etcd peer](decisions/etcd-trust-anchor.md)
- [Sharing queues among disks](decisions/fairness.md)
- [The sources of a destination divide one window](decisions/fan-in.md)
- [Followers keep the leader's indexes](decisions/follower-indexes.md)
- [A host must prove the position that it remembers](decisions/forged-rollback-evidence.md)
- [Frame forwarding](decisions/frame-forwarding.md)
- [A VMM that does not answer](decisions/frozen-vmm.md)
- [One survey per disk and generation](decisions/grants-per-generation.md)
- [What a guest can cost its agent](decisions/guest-budgets.md)
- [Console input, UEFI variables and cloud-init data](decisions/guest-console.md)
- [The stand-in's share of the pause](decisions/guest-pause-path.md)
- [What the stand-in keeps, and where](decisions/guest-state.md)
- [The CPU time of a handoff](decisions/handoff-cpu-time.md)
- [The model of the handoff, and the hole that it found](decisions/handoff-model.md)
- [The handoff's messages and records](decisions/handoff-protocol.md)
- [Checking 100 million requests](decisions/history-checker.md)
- [How a history reaches its file](decisions/history-format.md)
- [Idle links](decisions/idle-links.md)
- [The in-flight log and what counts as a reset](decisions/inflight-log.md)
- [Limits of guests that remain](decisions/inherent-guest-limits.md)
- [CPU time and throughput of the I/O path](decisions/io-path.md)
- [Linux under KVM, in emulated hosts](decisions/kvm-test-hosts.md)
- [A corrupt last commit is not a torn one](decisions/last-commit.md)
- [How the last pages are ordered](decisions/last-pages.md)
- [VMs that libvirt owns](decisions/libvirt.md)
- [Selecting a link's version](decisions/link-negotiation.md)
- [Slots for a destination's loads](decisions/load-slots.md)
- [Leaving nothing running](decisions/localcluster.md)
- [Damaged metadata in the log](decisions/log-damage.md)
- [Lost packets that cost 200 ms](decisions/lost-packets.md)
- [Memory over several connections, into huge pages](decisions/memory-transfer.md)
- [Where the metrics come from](decisions/metrics.md)
- [Mixed releases and separate programs](decisions/mixed-releases.md)
- [Checking the guests' networks](decisions/network-checks.md)
- [Long pauses over a network](decisions/network-pauses.md)
- [One identity, one process](decisions/node-identity.md)
- [Notices before a move](decisions/notices.md)
- [One agent for the daemon and the simulation](decisions/one-agent.md)
- [Overlap order and sub-block writes](decisions/overlap-order.md)
- [Overloads that outlast their cause](decisions/overload-recovery.md)
- [One pacer per host](decisions/pacer.md)
- [An index in pages on the disk](decisions/paged-index.md)
- [A panic ends the term, and not the process](decisions/panic-ends-the-term.md)
- [Getting CPU time for a pause](decisions/pause-priority.md)
- [Placement by compatibility](decisions/placement-by-compatibility.md)
- [A host's positions outlive its VM](decisions/positions-across-a-stop.md)
- [Stalls of a whole host](decisions/priority-inversion.md)
- [QEMU's pause with many disks, queues and vCPUs](decisions/qemu-device-pause.md)
- [A guest's machine across QEMU versions](decisions/qemu-machine.md)
- [QEMU names the dirty pages, and the agents copy them](decisions/qemu-multifd.md)
- [Real-time priority for QEMU's pause](decisions/qemu-priority.md)
- [Adopting a QEMU that has missed the disconnect](decisions/qemu-reconnect.md)
- [Who stops a QEMU guest](decisions/qemu-switchover.md)
- [A helper process throttles QEMU's vCPUs](decisions/qemu-throttle.md)
- [A budget for extra read payloads](decisions/read-budget.md)
- [How many replicas a read asks](decisions/read-quorum.md)
- [Reboot permits, approval and revocation](decisions/reboot-permits.md)
- [Reconnecting to overloaded controllers](decisions/reconnect-backoff.md)
- [Saving a record on an exhausted host](decisions/record-space.md)
- [Zero ranges and lost blocks in a recovery](decisions/recovery-rewrites.md)
- [Limits of guests and of libvirt that 0.5.0 keeps](decisions/remaining-guest-and-libvirt-limits.md)
- [Repair on a 30 TB node](decisions/repair-at-scale.md)
- [Resending carried writes, or asking which have landed](decisions/replay-or-ask.md)
- [The controller's side of changing a segment's members](decisions/replica-groups.md)
- [A restored record's disk list is a guess](decisions/restored-disk-lists.md)
- [Who uses a disk after a restore](decisions/restored-grants.md)
- [The retired member as a source of a rebuild](decisions/retired-source.md)
- [Revoking certificates](decisions/revocation.md)
- [The disks' fences decide whether a saved image is current](decisions/saved-image-fences.md)
- [A stamp in the guest's memory identifies a saved image](decisions/saved-image-stamp.md)
- [Sessions for stopped disks, and a reserve for recovery](decisions/sessions-and-recovery-reserve.md)
- [Shared replica groups, copysets and rebalancing](decisions/shared-groups.md)
- [Simulating changes of membership](decisions/simulated-membership.md)
- [One simulation of the whole system](decisions/simulation.md)
- [Reads over slow storage](decisions/slow-reads.md)
- [Seven snapshots for each of 600,000 VMs](decisions/snapshot-capacity.md)
- [Manifests of snapshots](decisions/snapshot-manifests.md)
- [Snapshots as layers of the index](decisions/snapshots.md)
- [One socket holder for each libvirt domain](decisions/socket-holder.md)
- [Stop records](decisions/stop-records.md)
- [The log against Pebble](decisions/storage-engine.md)
- [Queues of the store daemon](decisions/store-daemon.md)
- [Learners on the store nodes](decisions/store-learners.md)
- [Repair, rebuild and rollback detection](decisions/store-repair.md)
- [Store requests: any order, one round trip](decisions/store-requests.md)
- [Seals of constant size](decisions/store-seals.md)
- [Space on a store node](decisions/store-space.md)
- [The full storm on separate machines](decisions/storm-on-separate-machines.md)
- [Striped disks](decisions/stripes.md)
- [Stale pages of emulated guests on an overloaded host](decisions/tcg-stale-pages.md)
- [Reporting the time without an agent](decisions/time-without-an-agent.md)
- [TLS transport, link faults and store links](decisions/transport.md)
- [Keeping a VM's state true](decisions/true-vm-states.md)
- [UEFI variables are on the store](decisions/uefi-variables-on-the-store.md)
- [A VMM that dies around Commit](decisions/undo-commit.md)
- [Drafts of the redesign](decisions/unfinished-drafts.md)
- [Two losses that no code can prevent](decisions/unrecoverable-losses.md)
- [The unreleased work in 047c572](decisions/unreleased-work.md)
- [The vhost-user back end](decisions/vhost-user-backend.md)
- [Confining a VMM](decisions/vmm-confinement.md)
- [Which delays count against a wave](decisions/wave-delays.md)
- [The result of a wave](decisions/wave-result.md)
- [A wave is a drain with a policy](decisions/wave-scheduler.md)
- [A wave widens in stages](decisions/wave-stages.md)
- [Witnessed records](decisions/witnessed-records.md)
- [The order of a host's work in a storm](decisions/work-order.md)
- [Repeating refused writes](decisions/write-retries.md)

## details

- [The agent and the handoff: detailed rules](details/agent.md)
- [The benchmark: detailed rules](details/benchmark.md)
- [The controller: detailed rules](details/controller.md)
- [The engine: detailed rules](details/engine.md)
- [Failures during a handoff: detailed rules](details/failures.md)
- [The history checker and its figures: detailed rules](details/history.md)
- [Networks: detailed rules](details/network.md)
- [QEMU guests: detailed rules](details/qemu.md)
- [Replica groups: detailed rules](details/replica-groups.md)
- [Security: detailed rules](details/security.md)
- [The simulation: detailed rules](details/simulation.md)
- [The stand-in guest: detailed rules](details/stand-in.md)
- [The store protocol: detailed rules](details/store.md)
- [The disk device: detailed rules](details/virtio.md)
- [Waves: detailed rules](details/waves.md)

## measurements

- [Release 0.4.0 against its requirements](measurements/acceptance-of-0.4.0.md)
- [Acceptance runs](measurements/acceptance-runs.md)
- [The baseline](measurements/baseline.md)
- [The benchmark across machines](measurements/benchmark-machines.md)
- [What became of the known issues of release e5a5bb6](measurements/closed-known-issues.md)
- [Flat memory over a long wave](measurements/controller-memory.md)
- [What the fixes of release 0.5.0 cost](measurements/cost-of-the-0.5.0-fixes.md)
- [What the fixes cost](measurements/cost-of-the-fixes.md)
- [What the fixes of release 0.3.0 cost](measurements/costs-of-0.3.0.md)
- [The final check of release 0.5.0](measurements/final-check-of-0.5.0.md)
- [The final record of clients' requests](measurements/final-check-of-request-records.md)
- [The final test of clients and connectors](measurements/final-test-of-clients.md)
- [The final test of the core](measurements/final-test-of-core.md)
- [The last test of the operator's tools](measurements/final-test-of-operator-tools.md)
- [Final test of the upgrade from 0.4.0](measurements/final-test-of-the-upgrade.md)
- [The first steps for line rate and storms](measurements/first-speed-steps.md)
- [Does a large fleet's leader keep its term in an outage?](measurements/fleet-outages.md)
- [The control plane at 40,000 hosts](measurements/fleet-scale.md)
- [The controllers with the real fleet's disks](measurements/full-fleet.md)
- [Measuring a migration's I/O stall in production](measurements/io-stall.md)
- [The guest's gap under libvirt](measurements/libvirt-gap.md)
- [Liveness violations in four million simulated handoffs](measurements/liveness-in-four-million-handoffs.md)
- [Checks that were loosened for busy machines](measurements/loosened-checks.md)
- [The one report of lost writes in a guest, and 3 of 39 migrations](measurements/lost-writes-in-a-guest.md)
- [The goals for overload, and what stands in the way](measurements/overload-goals.md)
- [The promise audit](measurements/promise-audit.md)
- [Published figures: the fleet benchmark and 45,000 handoffs](measurements/published-fleet.md)
- [Published figures: one machine](measurements/published-one-machine.md)
- [Published figures: Linux guests](measurements/published-real-guests.md)
- [Published figures: separate machines](measurements/published-separate-machines.md)
- [Published figures: the store](measurements/published-store.md)
- [Published figures: the sweep of depth, latency and block size](measurements/published-sweep.md)
- [Published figures: test tools and the disk device](measurements/published-test-tools.md)
- [QEMU's downtime](measurements/qemu-downtime.md)
- [Measuring real guests from outside](measurements/real-guest-benchmark.md)
- [Two leads on missing store positions](measurements/refuted-leads-on-store-positions.md)
- [The regression scripts, the audits and the long simulation](measurements/regression-scripts.md)
- [Promises that the documents of 0.4.0 had dropped or weakened](measurements/restored-promises.md)
- [Runs on separate machines](measurements/separate-machines.md)
- [The silences of a throttled guest](measurements/silence-of-a-throttled-guest.md)
- [Health and permits in the simulation's random runs](measurements/simulation-of-health-and-permits.md)
- [A test of the fixes to the agent, exports and revocations](measurements/test-of-agent-and-tools-fixes.md)
- [A test of the core at its limits](measurements/test-of-core-at-limits.md)
- [A test of the external etcd's fixes](measurements/test-of-etcd-fixes.md)
- [Test of the fixes to exports, imports, clones and revocations](measurements/test-of-export-and-revocation-fixes.md)
- [A test of the controller's changes for large fleets](measurements/test-of-fleet-fixes.md)
- [A test of QEMU and libvirt guests at their limits](measurements/test-of-guests-at-limits.md)
- [A test of the last fixes to UEFI guests, imports, exports and revocations](measurements/test-of-guests-fixes.md)
- [The test of the fixes of `host confirm-down` and of reboot permits](measurements/test-of-host-fixes.md)
- [A test of the fixes to libvirt domains and saved images](measurements/test-of-libvirt-fixes.md)
- [A test of the operator's tools at their limits](measurements/test-of-operations-at-limits.md)
- [Test of the overload fixes](measurements/test-of-overload-fixes.md)
- [A test of the fixes to pauses, clones, zero runs and the start of attempts](measurements/test-of-pause-fixes.md)
- [A test of the fixes to permits, drains and waves](measurements/test-of-permit-fixes.md)
- [Test of pre-copy's channels beside a bulk writer](measurements/test-of-precopy-channel-fixes.md)
- [A test of the fixes of recoveries and returned directories](measurements/test-of-recovery-fixes.md)
- [A test of restores without a disk, of ingress qdiscs and of the retry of a return](measurements/test-of-removed-disk-and-retry-fixes.md)
- [Test of the restart fixes](measurements/test-of-restart-fixes.md)
- [A test of the later fixes of restores and restarts](measurements/test-of-restore-and-restart-fixes.md)
- [Test of the fixes around restores](measurements/test-of-restore-fixes.md)
- [A test of the stamp, the frozen source, the frozen agent and the wait for voters](measurements/test-of-saved-image-fixes.md)
- [Test of the store's fixes](measurements/test-of-store-fixes.md)
- [Test of the store link and permit fixes](measurements/test-of-store-link-fixes.md)
- [A test of the upgrade, the controllers' fixes and the simulation's oracle](measurements/test-of-upgrade-and-controller-fixes.md)
- [A test of the fixes for QEMU and libvirt guests](measurements/test-of-virtualization-fixes.md)
- [A test of the fixes to waves](measurements/test-of-waves-fixes.md)
- [Tests failed under the race detector on a slow machine](measurements/tests-on-a-slow-machine.md)
- [Where the time goes](measurements/time-breakdown.md)
- [Three leads in verification and repair](measurements/verification-leads.md)
- [Leads about waves and VMs that needed no change](measurements/wave-leads.md)
- [The random wave test after durable permits](measurements/wave-seeds-after-durable-permits.md)
- [What a wave adds on separate machines](measurements/wave-share.md)
