#!/usr/bin/env bash
# Unpacks the QEMU of a Debian suite, with its libraries and firmware, into
# OUTPUT_DIRECTORY. It needs no root and leaves the system's apt state unchanged.
# OUTPUT_DIRECTORY/qemu-system-x86_64 runs that QEMU. If it exists, nothing is done.
# Each further PACKAGE is added without its dependencies, and each one in $DEPENDENCY_ROOTS with them.
set -euo pipefail
usage='usage: install.sh SUITE OUTPUT_DIRECTORY [PACKAGE...]'
suite=${1:?$usage}
output_directory=${2:?$usage}
shift 2
[[ ! -x $output_directory/qemu-system-x86_64 ]] || exit 0

# shellcheck disable=SC2016 # The format is apt's.
mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian' | sed -n 1p)
[[ -n $mirror ]] || { echo "apt has no package list of a Debian mirror; run apt-get update" >&2; exit 1; }

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
mkdir -p "$work_directory"/{state/lists/partial,cache/archives/partial,sources}
touch "$work_directory/status"
suites=$suite
[[ $suite != *-backports ]] || suites+=" ${suite%-backports}"
cat >"$work_directory/sources/qemu.sources" <<SOURCES
Types: deb
URIs: $mirror
Suites: $suites
Components: main
Signed-By: /usr/share/keyrings/debian-archive-keyring.gpg
SOURCES

# With an empty status file, apt downloads every dependency, the C library included.
run_apt() {
  apt-get -qq -o Dir::State="$work_directory/state" -o Dir::State::status="$work_directory/status" \
    -o Dir::Cache="$work_directory/cache" -o Dir::Etc::SourceList=/dev/null -o Dir::Etc::SourceParts="$work_directory/sources" \
    -o APT::Sandbox::User="$(id -un)" "$@"
}
run_apt update
# shellcheck disable=SC2086 # It is a list.
run_apt install --download-only --no-install-recommends --target-release "$suite" qemu-system-x86 ${DEPENDENCY_ROOTS:-}
(($# == 0)) || (cd "$work_directory/cache/archives" && run_apt download --target-release "$suite" "$@")

rm -rf "$output_directory/root"
mkdir -p "$output_directory/root"
for archive in "$work_directory"/cache/archives/*.deb; do dpkg-deb --extract "$archive" "$output_directory/root"; done

cat >"$work_directory/wrapper" <<'WRAPPER'
#!/bin/sh
root=${0%/*}/root
libraries=$root/usr/lib/x86_64-linux-gnu
# Before Debian 13, the C library is outside /usr.
for loader in "$root/lib/x86_64-linux-gnu" "$libraries"; do [ ! -e "$loader/ld-linux-x86-64.so.2" ] || break; done
[ "${0##*/}" = qemu-io ] || set -- "$@" -L "$root/usr/share/qemu" -L "$root/usr/share/seabios"
QEMU_MODULE_DIR=$libraries/qemu exec "$loader/ld-linux-x86-64.so.2" --library-path "$libraries:$loader" "$root/usr/bin/${0##*/}" "$@"
WRAPPER
[[ ! -e $output_directory/root/usr/bin/qemu-io ]] || install -m 755 "$work_directory/wrapper" "$output_directory/qemu-io"
install -m 755 "$work_directory/wrapper" "$output_directory/qemu-system-x86_64"
