#!/bin/sh
# Usage: host.sh NAME DIRECTORY PACKAGE_ROOT GUEST_DIRECTORY CACHE_DIRECTORY
# Turns new mount, network and UTS namespaces into a host with the packages in PACKAGE_ROOT, and keeps them open.
set -eu
name=$1 directory=$2 package_root=$3 guest_directory=$4 cache_directory=$5
qemu_id=64055
hostname "$name"
cd "$directory"
mkdir -p var/images var/cache/libvirt var/log/libvirt var/lib/libvirt var/guest
ln -s /run var/run
chmod 777 var/guest
printf 'root:x:0:0::/root:/bin/sh\nlibvirt-qemu:x:%s:%s::/var/lib/libvirt:/bin/false\n' $qemu_id $qemu_id >etc/passwd
printf 'root:x:0:\nlibvirt-qemu:x:%s:\n' $qemu_id >etc/group
mount --bind "$guest_directory" var/images
mount --bind "$cache_directory" var/cache/libvirt
mount -t tmpfs -o mode=755 none /run
mkdir /run/libvirt
install -d -m 2750 -g $qemu_id /run/drainless-libvirt
# libvirt would probe QEMU again at every call, since only its probe can open /dev/kvm.
install -m 0 /dev/null /run/no-kvm
[ ! -e /dev/kvm ] || mount --bind /run/no-kvm /dev/kvm
# Without the machine's cgroups, libvirt creates none.
umount --lazy /sys
mount -t sysfs none /sys
mount --rbind var /var
mount --bind etc /etc
mount --bind "$package_root/usr" /usr
ip link set lo up
echo ready
exec sleep infinity
