#!/bin/sh
# Usage: host.sh NAME DIRECTORY PACKAGE_ROOT GUEST_DIRECTORY CACHE_DIRECTORY PROGRAM_DIRECTORY
# Turns new mount, network and UTS namespaces into a host with the packages in PACKAGE_ROOT, and keeps them open.
set -eu
name=$1 directory=$2 package_root=$3 guest_directory=$4 cache_directory=$5 program_directory=$6
qemu_id=64055 agent_id=900
hostname "$name"
cd "$directory"
mkdir -p var/images var/cache/libvirt var/log/libvirt var/lib/libvirt var/guest
ln -s /run var/run
chmod 777 var/guest
cat >etc/passwd <<USERS
root:x:0:0::/root:/bin/sh
libvirt-qemu:x:$qemu_id:$qemu_id::/var/lib/libvirt:/bin/false
drainless-host:x:$agent_id:$agent_id::/:/bin/false
USERS
cat >etc/group <<GROUPS
root:x:0:
libvirt-qemu:x:$qemu_id:
drainless-host:x:$agent_id:
libvirt:x:901:
GROUPS
cp "${0%/*}/agent.sh" etc/
mount --bind "$guest_directory" var/images
mount --bind "$cache_directory" var/cache/libvirt
mount -t tmpfs -o mode=755 none /run
mkdir /run/libvirt
install -d -m 750 -o $agent_id -g $qemu_id /run/drainless-libvirt
install -d -m 700 -o $agent_id /run/drainless
mkdir /run/programs
mount --bind "$program_directory" /run/programs
# libvirt would probe QEMU again at every call, since only its probe can open /dev/kvm.
install -m 0 /dev/null /run/no-kvm
[ ! -e /dev/kvm ] || mount --bind /run/no-kvm /dev/kvm
# udev would let the agent create taps.
mknod -m 600 /run/tun c 10 200
chown $agent_id /run/tun
mount --bind /run/tun /dev/net/tun
# Without the machine's cgroups, libvirt creates none.
umount --lazy /sys
mount -t sysfs none /sys
mount --rbind var /var
mount --bind etc /etc
mount --bind "$package_root/usr" /usr
ip link set lo up
echo ready
exec sleep infinity
