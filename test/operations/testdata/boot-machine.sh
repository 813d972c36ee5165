#!/usr/bin/env bash
# Usage: unshare --mount boot-machine.sh DIRECTORY
# Boots systemd as PID 1 of new namespaces, on a temporary overlay of this machine's root
# file system and with none of its services. DIRECTORY is /mnt inside, and DIRECTORY/init.pid
# has the process id. The script ends when that process does. It needs root.
set -euo pipefail
cd "$1"
directory=$PWD
mkdir layers
mount -t tmpfs tmpfs layers
cd layers
mkdir upper work root cgroup
mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
mount --bind "$directory" root/mnt
mount --rbind /dev root/dev
mount -t sysfs -o ro sysfs root/sys
mount -t tmpfs -o mode=755 tmpfs root/run

units=root/lib/systemd/system
rm -rf root/etc/systemd/system/* "$units"/*.wants "$units"-generators
mkdir "$units"/sysinit.target.wants
ln -s ../systemd-journald.service "$units"/sysinit.target.wants

mount -t cgroup2 cgroup2 cgroup
cgroup=$(mktemp -d "$PWD/cgroup/drainless-test-XXXXXX")
trap 'find "$cgroup" -depth -type d -delete' EXIT
(
  echo $BASHPID >"$cgroup/cgroup.procs"
  cd root
  exec unshare --pid --fork --mount --cgroup --uts sh -ec '
    read -r pid _ </proc/self/stat
    mount -t proc proc proc
    # As on a real host, one procfs is not covered. Without it, no VMM could mount its own.
    mount -t proc --mkdir proc run/uncovered-proc
    mount --bind -o ro proc/sys proc/sys
    mount -t cgroup2 cgroup2 sys/fs/cgroup
    pivot_root . .
    umount --lazy .
    echo $pid >/mnt/init.pid
    exec env -i container=other /lib/systemd/systemd --unit=multi-user.target'
)
