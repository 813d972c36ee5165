#!/bin/busybox sh
# shellcheck shell=dash
# Process 1 of the audit's Linux guests. Each writer reads and then replaces its own blocks in turn, with direct I/O,
# and prints what it read and wrote. The kernel parameter memory_mib is the size of a file that is rewritten in memory.
/bin/busybox --install -s /bin
mkdir -p /dev /proc /tmp
mount -t devtmpfs none /dev
mount -t proc none /proc
for module in virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_blk; do
  insmod "/modules/$module.ko"
done
boot_id=$(head -c 8 /proc/sys/kernel/random/uuid)

run_writer() {
  sequence=0
  while :; do
    block=$((sequence % 16 * 1024 + $1))
    dd if=/dev/vda of="/tmp/block$1" bs=4096 skip=$block count=1 iflag=direct status=none || echo "I/O error"
    # A block has 128 equal lines, or only zeros.
    previous=$(tr -d '\0 ' <"/tmp/block$1" | uniq | tr '\n' ,)
    yes "$(printf %31s "$boot_id.$1.$sequence")" |
      dd of=/dev/vda bs=4096 seek=$block count=1 iflag=fullblock oflag=direct conv=notrunc status=none || echo "I/O error"
    echo "write $boot_id $1 $sequence $block [$previous]"
    sequence=$((sequence + 1))
  done
}

for writer in 0 1 2 3; do run_writer $writer & done
head -c $((${memory_mib:?} << 20)) /dev/urandom >/tmp/first
while :; do
  echo "memory $boot_id $(md5sum </tmp/first)"
  dd if=/tmp/first of=/tmp/second bs=1M conv=notrunc status=none
  dd if=/dev/zero of=/tmp/first bs=1M count="$memory_mib" conv=notrunc status=none
  dd if=/tmp/second of=/tmp/first bs=1M conv=notrunc status=none
  dd if=/dev/zero of=/tmp/second bs=1M count="$memory_mib" conv=notrunc status=none
done
