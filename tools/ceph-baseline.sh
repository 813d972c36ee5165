#!/usr/bin/env bash
# Measures Ceph RBD on this machine, for comparison with scenarios/store-*.yaml:
# three monitors and three BlueStore OSDs on tmpfs, three replicas, loopback only,
# with no authentication, encryption, debug logging or client cache.
#
# Needs Debian's ceph-mon, ceph-osd, ceph-common, fio and jq, and about 25 GiB of
# memory. It reads no system-wide Ceph configuration, and removes all that it
# creates. Settings, from the environment:
#   RUN_SECONDS    length of each run at full depth (10)
#   RUN_COUNT      runs of each workload (3)
#   BASE_PORT      first of 100 loopback ports (16700)
#   TMPFS          parent of the temporary directory (/dev/shm)
set -euo pipefail

run_seconds=${RUN_SECONDS:-10}
run_count=${RUN_COUNT:-3}
base_port=${BASE_PORT:-16700}
readonly image_count=8 image_size=256M queue_depth=128 command_timeout=120

for program in ceph ceph-mon ceph-osd monmaptool rbd fio jq; do
	command -v "$program" >/dev/null || {
		echo "$program is missing: apt-get install ceph-mon ceph-osd ceph-common fio jq" >&2
		exit 2
	}
done

directory=$(mktemp -d "${TMPFS:-/dev/shm}/ceph-baseline.XXXXXX")
osd_pids=()

stop_cluster() {
	local status=$? pids
	if ((status != 0)); then
		tail -n 5 "$directory"/*.log >&2 || true
	fi
	mapfile -t pids < <(jobs -p)
	if ((${#pids[@]} > 0)); then
		kill -KILL "${pids[@]}" || true
		wait "${pids[@]}" || true
	fi 2>/dev/null
	rm -rf "$directory"
}
trap stop_cluster EXIT
trap 'exit 130' INT TERM HUP

run_bounded() { timeout --foreground "$command_timeout" "$@"; }

write_configuration() {
	export CEPH_CONF=$directory/ceph.conf
	unset CEPH_ARGS
	cluster_id=$(</proc/sys/kernel/random/uuid)
	cat >"$CEPH_CONF" <<-END
		[global]
		fsid = $cluster_id
		mon_host = v2:127.0.0.1:$base_port v2:127.0.0.1:$((base_port + 1)) v2:127.0.0.1:$((base_port + 2))
		public_addr = 127.0.0.1
		cluster_addr = 127.0.0.1
		ms_bind_msgr1 = false
		ms_bind_port_min = $((base_port + 10))
		ms_bind_port_max = $((base_port + 99))
		auth_cluster_required = none
		auth_service_required = none
		auth_client_required = none
		keyring = $directory/keyring
		run_dir = $directory
		crash_dir = $directory
		admin_socket =
		log_file = $directory/\$name.log
		mon_cluster_log_file = $directory/cluster.log
		mon_data = $directory/\$name
		mon_data_avail_crit = 0
		osd_data = $directory/\$name
		osd_objectstore = bluestore
		bluestore_block_create = true
		bluestore_block_size = $((6 << 30))
		osd_crush_chooseleaf_type = 0
		osd_pool_default_size = 3
		osd_pool_default_min_size = 2
		osd_pool_default_pg_autoscale_mode = off
		rbd_cache = false
		# The device has no rotational flag, so the defaults for an SSD are explicit.
		bluestore_debug_enforce_settings = ssd
		osd_op_num_shards = 8
		osd_op_num_threads_per_shard = 2
	END
	for subsystem in ms osd bluestore bluefs bdev rocksdb optracker objecter rbd auth; do
		echo "debug_$subsystem = 0/0" >>"$CEPH_CONF"
	done
	touch "$directory/keyring"
}

start_monitors() {
	local index members=()
	for index in 0 1 2; do
		members+=(--addv "m$index" "[v2:127.0.0.1:$((base_port + index))]")
	done
	monmaptool --create --fsid "$cluster_id" "${members[@]}" "$directory/monmap"
	for index in 0 1 2; do
		ceph-mon --mkfs --id "m$index" --monmap "$directory/monmap"
		ceph-mon --foreground --id "m$index" &
	done
}

start_osds() {
	local index osd_id format_pids=() pid
	for index in 0 1 2; do
		osd_id=$(</proc/sys/kernel/random/uuid)
		run_bounded ceph osd new "$osd_id" "$index"
		mkdir "$directory/osd.$index"
		ceph-osd --mkfs --id "$index" --osd-uuid "$osd_id" &
		format_pids+=($!)
	done
	for pid in "${format_pids[@]}"; do wait "$pid"; done
	for index in 0 1 2; do
		ceph-osd --foreground --id "$index" &
		osd_pids+=($!)
	done
	local deadline=$((SECONDS + command_timeout))
	until [[ $(run_bounded ceph osd stat --format json | jq .num_up_osds) == 3 ]]; do
		((SECONDS < deadline)) || { echo "3 OSDs were not up after $command_timeout s" && return 1; }
		sleep 0.5
	done
}

# Usage: run_fio IMAGE_COUNT FIO_OPTION...
run_fio() {
	local index fio_jobs=()
	for ((index = 0; index < $1; index++)); do
		fio_jobs+=(--name="image$index" --rbdname="image$index")
	done
	run_bounded fio --output-format=json --output="$directory/fio.json" --ioengine=rbd --clientname=admin --pool=rbd \
		--thread --group_reporting --norandommap --randrepeat=0 "${@:2}" "${fio_jobs[@]}" >>"$directory/fio.log"
}

create_images() {
	local index
	run_bounded ceph osd pool create rbd 128
	run_bounded rbd pool init rbd
	for ((index = 0; index < image_count; index++)); do
		run_bounded rbd create --size "$image_size" "image$index"
	done
	run_fio "$image_count" --rw=write --bs=4M --iodepth=4
}

get_osd_ticks() {
	local pid
	for pid in "${osd_pids[@]}"; do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

# Usage: measure_workload read|write IMAGE_COUNT DEPTH SECONDS
measure_workload() {
	local start_ticks
	start_ticks=$(get_osd_ticks)
	run_fio "$2" --rw="rand$1" --bs=4k --iodepth="$3" --time_based --runtime="$4"
	jq -r --arg direction "$1" --arg name "$1, $2 x $3" --argjson ticks $(($(get_osd_ticks) - start_ticks)) \
		--argjson ticks_per_second "$(getconf CLK_TCK)" '.jobs[0][$direction] |
		[$name, .iops, .total_ios * $ticks_per_second / $ticks, (.clat_ns.percentile | .["50.000000"], .["99.900000"] | . / 1e6)] | @tsv' \
		"$directory/fio.json" | awk -F '\t' '{ printf "%-16s %10.0f %18.0f %10.2f %10.2f\n", $1, $2, $3, $4, $5 }'
}

write_configuration
echo "$(ceph-osd --version), $(nproc) CPUs, load average $(cut -d ' ' -f 1 /proc/loadavg)"
{
	start_monitors
	start_osds
	create_images
} >"$directory/setup.log" 2>&1
printf '%-16s %10s %18s %10s %10s\n' "4 KiB random" IOPS "IOPS per OSD core" "p50 ms" "p99.9 ms"
for ((run = 0; run < run_count; run++)); do
	for direction in write read; do
		measure_workload "$direction" "$image_count" "$queue_depth" "$run_seconds"
		measure_workload "$direction" 1 1 3
	done
done
echo "finished in $SECONDS s, load average $(cut -d ' ' -f 1 /proc/loadavg)"
