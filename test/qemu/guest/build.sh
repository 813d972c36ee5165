#!/usr/bin/env bash
# Builds the test guest from Debian's packages, without root:
#
#   vmlinuz   the kernel of linux-image-cloud-amd64
#   initrd    busybox-static, the virtio modules and the script "init"
#   root.img  ext4 with the installed fio, e2fsprogs and, if present, PostgreSQL
#   faulty    the kernel of faulty.c
#   memory    the kernel of memory.c
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
mkdir -p "${1:?usage: build.sh OUTPUT_DIRECTORY}"
output_directory=$(cd "$1" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
PATH=$PATH:/usr/sbin:/sbin

for program in gcc fio cpio mkfs.ext4 e2fsck; do
  command -v "$program" >/dev/null || { echo "$program is missing; see docs/development/testing.md for the packages" >&2; exit 1; }
done

packages=$output_directory/packages
if [[ ! -d $packages ]]; then
  kernel_package=$(apt-cache depends linux-image-cloud-amd64 | awk '$1 == "Depends:" { print $2 }')
  apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$kernel_package" busybox-static
  rm -rf "$packages.new"
  for archive in ./*.deb; do dpkg-deb --extract "$archive" "$packages.new"; done
  mv "$packages.new" "$packages"
fi
cp "$packages"/boot/vmlinuz-* "$output_directory/vmlinuz"

for kernel in faulty memory; do
  gcc -m32 -O1 -Wall -Werror -ffreestanding -nostdlib -static -fno-pie -fno-stack-protector -fno-toplevel-reorder -mgeneral-regs-only \
    -Wl,-Ttext-segment=0x100000,--build-id=none,--entry=start_kernel -o "$output_directory/$kernel" "$source_directory/$kernel.c"
done

mkdir -p initrd/{bin,modules}
cp "$packages/bin/busybox" initrd/bin/
gcc -O2 -Wall -Werror -static -s -o initrd/bin/echoserver "$source_directory/echoserver.c"
gcc -O2 -Wall -Werror -D_GNU_SOURCE -static -s -o initrd/bin/benchguest "$source_directory"/benchguest/*.c
gcc -O2 -Wall -Werror -D_GNU_SOURCE -pthread -static -s -o initrd/bin/verifier "$source_directory/verifier.c"
install -m 755 "$source_directory/benchdatabase" initrd/bin/
install -m 755 "$source_directory/init" initrd/init
install -m 755 "$source_directory/workload" initrd/bin/workload
for module in virtio virtio_ring virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci virtio_blk failover net_failover virtio_net evdev button pvpanic pvpanic-mmio efivarfs; do
  find "$packages/lib/modules" -name "$module.ko" -exec cp {} initrd/modules/ \;
done
(cd initrd && find . | cpio --quiet --create --format newc --owner 0:0) >"$output_directory/initrd"

# copy_programs copies executables with their shared libraries.
copy_programs() {
  { printf '%s\n' "$@"; ldd "$@" | awk '/^\t/ && /\// { print $(NF - 1) }'; } | sort -u | xargs cp --parents --dereference -t root
}
mkdir -p root/usr/local/bin
for program in fio mkfs.ext4 e2fsck chattr; do
  path=$(command -v "$program")
  copy_programs "$path"
  ln -s "$path" "root/usr/local/bin/$program"
done
for postgresql in /usr/lib/postgresql/*; do
  [[ -x $postgresql/bin/postgres ]] || continue
  copy_programs "$postgresql"/bin/{postgres,initdb,pg_ctl,psql,pgbench,pg_amcheck} "$postgresql"/lib/{plpgsql,dict_snowball,amcheck}.so
  cp -r --parents --dereference "/usr/share/postgresql/${postgresql##*/}"/{*.bki,*.sql,*.txt,*.sample,extension,timezonesets,tsearch_data} root
  mkdir -p root/usr/share/zoneinfo
  ln -sfn "$postgresql/bin" root/usr/local/postgresql
done
rm -f "$output_directory/root.img"
mkfs.ext4 -q -O ^has_journal -d root "$output_directory/root.img" 384M >/dev/null
