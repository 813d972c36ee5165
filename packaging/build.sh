#!/usr/bin/env bash
# Usage: build.sh BINARY_DIRECTORY OUTPUT_DIRECTORY
# Writes a tarball and a Debian package with the same files. It needs no root.
set -euo pipefail
umask 022
mkdir -p "$2"
binary_directory=$(realpath "$1")
output_directory=$(realpath "$2")
cd "$(dirname "$0")"
drainless=$binary_directory/drainless

# Go derives the version from git. In a Debian version, "~" sorts before the release.
version=$("$drainless" version | sed -n '1s/^drainless v\([^,]*\),.*/\1/p' | tr - '~')
version=${version:-0.0.0~devel}
architecture=$(dpkg --print-architecture)
root=$(mktemp -d)
trap 'rm -rf "$root"' EXIT
chmod 755 "$root"

install -D -t "$root/usr/bin" "$drainless" "$binary_directory/drainless-guest"
install -D -m 644 -t "$root/usr/lib/systemd/system" systemd/*.service
install -D -m 644 systemd/sysusers.conf "$root/usr/lib/sysusers.d/drainless.conf"
install -D -m 644 -t "$root/etc/drainless" drainless.yaml
install -D -m 644 -t "$root/usr/share/drainless/monitoring" monitoring/alerts.yaml monitoring/dashboard.json
install -D -m 644 -t "$root/usr/share/drainless/scenarios" ../scenarios/*.yaml
install -D -m 644 -t "$root/usr/share/doc/drainless" ../CHANGELOG.md ../docs/*
for entry in bash:bash-completion/completions/drainless zsh:zsh/vendor-completions/_drainless fish:fish/vendor_completions.d/drainless.fish; do
  path=$root/usr/share/${entry#*:}
  mkdir -p "$(dirname "$path")"
  "$drainless" completion "${entry%%:*}" >"$path"
done

name=drainless_${version}_$architecture
tar --create --gzip --sort=name --owner=0 --group=0 --file "$output_directory/$name.tar.gz" --directory "$root" etc usr

size_kib=$(du -sk "$root" | cut -f1)
install -D -t "$root/DEBIAN" debian/postinst debian/prerm
install -m 644 -t "$root/DEBIAN" debian/conffiles
sed "s/@VERSION@/$version/; s/@ARCHITECTURE@/$architecture/; s/@SIZE@/$size_kib/" debian/control >"$root/DEBIAN/control"
dpkg-deb --root-owner-group -Zgzip --build "$root" "$output_directory/$name.deb" >/dev/null
printf '%s\n' "$output_directory/$name".{tar.gz,deb}
