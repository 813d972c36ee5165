#!/bin/sh
# Orders a reboot of host $1 and exits before it happens, as `ssh $1 shutdown -r +1` would.
# The order holds the boot that received it. The hook fails if the host is powered off.
set -eu
touch "$ORDER_DIRECTORY/$$.pid"
exec 9>"$ORDER_DIRECTORY/$1.lock"
flock --nonblock 9 || touch "$ORDER_DIRECTORY/$1.overlap"
sleep "$PATCH_SECONDS"
cp "$RUNTIME_DIRECTORY/$1/boot" "$ORDER_DIRECTORY/$1.$$.new"
mv "$ORDER_DIRECTORY/$1.$$.new" "$ORDER_DIRECTORY/$1.$$.reboot"
