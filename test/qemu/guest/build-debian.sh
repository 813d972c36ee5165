#!/usr/bin/env bash
# Builds OUTPUT_DIRECTORY/debian.qcow2 from Debian's packages, unless it exists. Like
# Debian's cloud images, it boots with UEFI, runs cloud-init and has no password.
set -euo pipefail
output_directory=$(cd "${1:?usage: build-debian.sh OUTPUT_DIRECTORY}" && pwd)
[[ ! -e $output_directory/debian.qcow2 ]] || exit 0
PATH=$PATH:/usr/sbin:/sbin
for program in mmdebstrap mcopy mkfs.vfat mkfs.ext4 sfdisk qemu-img; do
  command -v "$program" >/dev/null || { echo "$program is missing; see docs/development/testing.md for the packages" >&2; exit 1; }
done
((EUID == 0)) || { echo "the image's file owners need root" >&2; exit 1; }
work_directory=$(mktemp -d)
trap 'rm -rf --one-file-system "$work_directory"' EXIT
chmod 755 "$work_directory"
cd "$work_directory"

# shellcheck disable=SC2016 # The format is apt's.
mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
apt-config dump Acquire::http >apt.conf
mmdebstrap --quiet --variant=apt --aptopt="$PWD/apt.conf" --dpkgopt=force-unsafe-io \
  --include=linux-image-cloud-amd64,systemd-sysv,systemd-boot-efi,udev,dbus,login,e2fsprogs,openssh-client,cloud-init bookworm root "$mirror"
echo 'LABEL=root / ext4 defaults 0 0' >root/etc/fstab

mkdir -p esp/{EFI/BOOT,loader/entries}
cp root/usr/lib/systemd/boot/efi/systemd-bootx64.efi esp/EFI/BOOT/BOOTX64.EFI
mv root/boot/vmlinuz-* esp/vmlinuz
mv root/boot/initrd.img-* esp/initrd
printf 'linux /vmlinuz\ninitrd /initrd\noptions root=LABEL=root console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable\n' >esp/loader/entries/debian.conf

truncate --size 1G disk
printf 'label: gpt\nstart=1MiB, size=63MiB, type=uefi\nstart=64MiB, size=950MiB, type=linux\n' | sfdisk --quiet disk
mkfs.vfat -C esp.img $((63 << 10)) >/dev/null
mcopy -s -i esp.img esp/* ::
dd if=esp.img of=disk bs=1M seek=1 conv=notrunc,sparse status=none
mkfs.ext4 -q -F -L root -E offset=$((64 << 20)),nodiscard -d root disk 950M
qemu-img convert -f raw -O qcow2 disk "$output_directory/debian.qcow2.new"
mv "$output_directory"/debian.qcow2{.new,}
