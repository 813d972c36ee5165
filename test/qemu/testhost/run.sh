#!/usr/bin/env bash
# Replaces the drainless command of a test cluster. It runs each host's agent in a VM under TCG,
# which emulates AMD's virtualization extensions, and the other nodes directly.
set -euo pipefail
[[ $1 == host ]] || exec "${TEST_BINARY:?}" "$@"
[[ $* =~ --machine-id=host-([0-9]) ]]
index=${BASH_REMATCH[1]}

agent_script=${TEST_DIRECTORY:?}/host-$index.sh
printf '%q ' exec "$TEST_BINARY" "$@" --runtime-directory=/run/drainless --{listen,advertise}="${TEST_SUBNET:?}.1$index:7420" --fault-listen="$TEST_SUBNET.1$index:7421" >"$agent_script"
IFS=: read -ra shares <<<"${TEST_SHARES:?}"
options=()
for share in "${!shares[@]}"; do
  options+=(-virtfs "local,path=${shares[share]},mount_tag=share$share,security_model=none,readonly=on,multidevs=remap")
done
# Without randomized addresses, each new process reuses the translations of the last.
# The emulator crashes with several CPUs. It has no TSC scaling, so both hosts must assume one frequency instead of measuring it.
exec "${TEST_EMULATOR:?}" -nodefaults -display none -no-reboot -machine q35 -accel tcg -cpu max,-la57,-mpx,-pku -m 1100 \
  -kernel "${TEST_HOST_IMAGES:?}/vmlinuz" -initrd "$TEST_HOST_IMAGES/initrd" \
  -append "console=ttyS0 quiet panic=-1 norandmaps init_on_alloc=0 mitigations=off no_timer_check cryptomgr.notests tsc=reliable tsc_early_khz=${TEST_TSC_KHZ:?} nohpet pmtmr=0 \
    shares=$TEST_SHARES agent=$agent_script address=$TEST_SUBNET.1$index gateway=$TEST_SUBNET.1" \
  -netdev "tap,id=cluster,ifname=cluster$index,script=no,downscript=no" -device "virtio-net-pci,netdev=cluster,romfile=,mac=02:00:00:00:01:0$index" \
  -netdev "tap,id=uplink,ifname=guests$index,script=no,downscript=no" -device "virtio-net-pci,netdev=uplink,romfile=,mac=02:00:00:00:02:0$index" \
  -serial stdio -serial "unix:$TEST_DIRECTORY/host-$index.sock,server=on,wait=off" "${options[@]}" 3>&1 >&2
