#!/usr/bin/env bash
# Builds the vmlinuz and initrd of an emulated KVM host from Debian's packages, without root.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
mkdir -p "${1:?usage: build.sh OUTPUT_DIRECTORY}"
output_directory=$(cd "$1" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"
PATH=$PATH:/usr/sbin:/sbin

if [[ ! -d $output_directory/root ]]; then
  kernel_package=$(apt-cache pkgnames linux-image-6.12. | grep -E '\+deb[0-9]+-amd64$' | sort -V | tail -n 1)
  release=${kernel_package#linux-image-}
  apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$kernel_package" busybox-static
  for archive in ./*.deb; do dpkg-deb --extract "$archive" packages; done
  for name in bin lib; do [[ -e packages/$name ]] || ln -s "usr/$name" "packages/$name"; done
  depmod --basedir packages "$release"
  mkdir -p root/{bin,modules}
  cp packages/bin/busybox root/bin/
  # The file names sort in the order of the dependencies.
  index=100
  modprobe --dirname packages --set-version "$release" --show-depends --all \
    9p 9pnet_virtio virtio_net kvm_amd tun bridge veth sch_htb sch_ingress cls_u32 act_mirred | awk '$1 == "insmod" && !seen[$2]++ { print $2 }' >modules
  while read -r path; do
    xz --decompress <"$path" >"root/modules/$index.ko"
    index=$((index + 1))
  done <modules
  cp "packages/boot/vmlinuz-$release" "$output_directory/vmlinuz"
  mv root "$output_directory/root"
fi
install -m 755 "$source_directory/init" "$output_directory/root/init"
(cd "$output_directory/root" && find . | cpio --quiet --create --format newc --owner 0:0) >"$output_directory/initrd"
