#!/usr/bin/env bash
# Usage: build.sh BINARY_DIRECTORY OUTPUT_DIRECTORY
# Writes the product, its test tools and its files for libvirt, each as a tarball and as a Debian package. It needs no root.
set -euo pipefail
umask 022
mkdir -p "$2"
binary_directory=$(realpath "$1")
output_directory=$(realpath "$2")
cd "$(dirname "$0")"
drainless=$binary_directory/drainless

version=$("$drainless" version | sed -n '1s/^drainless v\([^,]*\),.*/\1/p')
architecture=$(dpkg --print-architecture)
roots=$(mktemp -d)
trap 'rm -rf "$roots"' EXIT

# Usage: write_package PACKAGE
write_package() {
  local root=$roots/$1 path=$output_directory/${1}_${version}_$architecture size_kib
  (cd "$root" && tar --create --gzip --sort=name --owner=0 --group=0 --file "$path.tar.gz" -- *)
  size_kib=$(du -sk "$root" | cut -f1)
  install -D -t "$root/DEBIAN" "debian/$1"/*
  sed -i "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@SIZE@/$size_kib/" "$root/DEBIAN/control"
  chmod 644 "$root"/DEBIAN/con*
  dpkg-deb --root-owner-group -Zgzip --build "$root" "$path.deb" >/dev/null
  printf '%s\n' "$path".{tar.gz,deb}
}

root=$roots/drainless
install -D -t "$root/usr/bin" "$drainless"{,-controller,-host,-store}
install -D -m 644 -t "$root/usr/lib/systemd/system" systemd/*.service
install -D -m 644 systemd/sysusers.conf "$root/usr/lib/sysusers.d/drainless.conf"
install -D -m 644 -t "$root/etc/drainless" drainless.yaml
install -D -m 644 -t "$root/usr/share/drainless/monitoring" monitoring/alerts.yaml monitoring/dashboard.json
install -D -m 644 -t "$root/usr/share/doc/drainless" ../README.md ../CHANGELOG.md
cp -r --no-preserve=mode ../docs ../journal "$root/usr/share/doc/drainless"
install -D -m 644 -t "$root/usr/share/drainless/api/v1" ../api/v1/*.proto
for entry in bash:bash-completion/completions/drainless zsh:zsh/vendor-completions/_drainless fish:fish/vendor_completions.d/drainless.fish; do
  path=$root/usr/share/${entry#*:}
  mkdir -p "$(dirname "$path")"
  "$drainless" completion "${entry%%:*}" >"$path"
done

write_package drainless

root=$roots/drainless-testing
install -D -t "$root/usr/bin" "$drainless"-{guest,testing}
install -D -m 644 -t "$root/usr/share/drainless/scenarios" ../scenarios/*.yaml
write_package drainless-testing

root=$roots/drainless-libvirt
install -D libvirt/hook "$root/etc/libvirt/hooks/qemu.d/drainless"
install -D -m 644 -t "$root/usr/lib/systemd/system" libvirt/drainless-lease.service
install -D -m 644 libvirt/host-override.conf "$root/usr/lib/systemd/system/drainless-host.service.d/libvirt.conf"
install -D -m 644 libvirt/tmpfiles.conf "$root/usr/lib/tmpfiles.d/drainless-libvirt.conf"
write_package drainless-libvirt
