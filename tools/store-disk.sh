#!/usr/bin/env bash
# Runs one measurement of docs/development/other-benchmarks.md on a real cluster whose three
# store nodes share the device of STORE_DIRECTORY, and prints one line per run.
#
# Usage: tools/store-disk.sh device | depth1 | sequential | random | read | peak |
#                            steady IOPS | size MIB_PER_DISK | sparse DISK_SIZE
# Needs fio and jq. Settings, from the environment:
#   DRAINLESS        the executable (bin/drainless)
#   STORE_DIRECTORY  parent of the temporary directory (/var/tmp)
#   DURATION         of a control run (10s, or 10m for steady)
set -euo pipefail

drainless=${DRAINLESS:-bin/drainless}
directory=$(mktemp -d "${STORE_DIRECTORY:-/var/tmp}/store-disk.XXXXXX")
bench_pid=

remove_directory() {
	if [[ -n $bench_pid ]]; then
		kill "$bench_pid" 2>/dev/null || true
		wait "$bench_pid" || true
	fi
	rm -rf "$directory"
}
trap remove_directory EXIT
trap 'exit 130' INT TERM HUP

get_load_average() { cut -d ' ' -f 1 /proc/loadavg; }

# Usage: run_fio JQ_EXPRESSION FIO_OPTION...
run_fio() {
	fio --name=device --filename="$directory/fio.data" --size=2G --direct=1 --output-format=json "${@:2}" | jq -r ".jobs[0] | $1"
}

measure_device() {
	local timed=(--time_based --runtime=3)
	run_fio empty --rw=write --bs=1M --ioengine=libaio --iodepth=8
	run_fio '"1 MiB writes: \(.write.bw / 1024 | round) MiB/s"' "${timed[@]}" --rw=write --bs=1M --ioengine=libaio --iodepth=8
	run_fio '"4 KiB write and fdatasync: p50 \([.write.clat_ns, .sync.lat_ns | .percentile["50.000000"] / 1000 | round] | join(" + ")) us"' \
		"${timed[@]}" --rw=write --bs=4k --fdatasync=1
	run_fio '"4 KiB random reads at depth 128: \(.read.iops | round) IOPS"' "${timed[@]}" --rw=randread --bs=4k --ioengine=libaio --iodepth=128
	echo "load average $(get_load_average)"
}

# Prints the disk space (KiB), resident memory (KiB) and descriptor count of each store node.
sample_stores() {
	local pid data_directory descriptors
	for pid in $(pgrep -P "$bench_pid" -f 'store run'); do
		data_directory=$(tr '\0=' '\n' <"/proc/$pid/cmdline" | grep -A 1 -x -e --data-directory | tail -n 1) || continue
		descriptors=("/proc/$pid/fd/"*)
		echo "$(du -sk "$data_directory" | cut -f 1) $(awk '/^RssAnon/ { print $2 }' "/proc/$pid/status") ${#descriptors[@]}"
	done 2>/dev/null
}

# Usage: run_bench VM_GROUP_KEYS BENCH_FLAG...
run_bench() {
	cat >"$directory/scenario.yaml" <<-END
		seed: 9
		cluster: {hosts: ${host_count:-4}, store_nodes: 3, controllers: 1}
		vms: [{queues: 1, $1}]
		wave: {warmup: 3s, evacuate: [0], rounds: ${round_count:-1}, concurrency: 1}
	END
	local start_seconds=$SECONDS status=0
	"$drainless" bench "$directory/scenario.yaml" --store-directory "$directory" --report "$directory/report.json" "${@:2}" \
		>"$directory/bench.log" 2>&1 &
	bench_pid=$!
	while kill -0 "$bench_pid" 2>/dev/null; do
		sample_stores || true
		sleep 1
	done >"$directory/samples"
	wait "$bench_pid" || status=$?
	bench_pid=
	if ((status != 0)); then
		cat "$directory/bench.log" >&2
		exit "$status"
	fi
	jq -j 'def format: "p50 \(.p50), p99 \(.p99), p99.9 \(.p999), max \(.max) ms";
		"\(.iops | round) IOPS; latency \(.request_latency_ms | format); store CPU \(.cpu_seconds.store / .duration_s * 100 | round)%; ",
		if .control then "" else "pause \(.pause_ms | format) of \(.pause_ms.count); time to hold \(.time_to_hold_ms | format); " end,
		"\(.requests_checked) requests checked; "' "$directory/report.json"
	awk 'NF == 3 { for (i = 1; i <= 3; i++) if ($i > peak[i]) peak[i] = $i }
		END { printf "peak per node: disk %d MiB, memory %d MiB, %d descriptors; ", peak[1] / 1024, peak[2] / 1024, peak[3] }' "$directory/samples"
	echo "$((SECONDS - start_seconds)) s in all; load average $(get_load_average)"
}

control=(--control --duration "${DURATION:-10s}")
loaders='count: 8, memory: 16MiB, prefill: true, queue_depth: 128'
large_writers='count: 8, memory: 32MiB, disk_size: 256MiB, prefill: true, queue_depth: 8, read_ratio: 0, block_sizes: {1MiB: 1}'
skewed_writers="$loaders, disk_size: 256MiB, read_ratio: 0, access: {pattern: zipf, skew: 1.1}"

case ${1:-}/$# in
device/1) measure_device ;;
depth1/1) run_bench 'count: 1, memory: 16MiB, disk_size: 256MiB, prefill: true, queue_depth: 1, read_ratio: 0' "${control[@]}" ;;
sequential/1) run_bench "$large_writers, access: {pattern: sequential}" "${control[@]}" ;;
random/1) run_bench "$large_writers" "${control[@]}" ;;
read/1) run_bench "$loaders, disk_size: 256MiB, read_ratio: 1" "${control[@]}" ;;
peak/1) run_bench "$skewed_writers" "${control[@]}" ;;
steady/2) run_bench "$skewed_writers, iops: $(($2 / 8))" --control --duration "${DURATION:-10m}" ;;
size/2) run_bench "$loaders, disk_size: $2MiB, read_ratio: 0.5" "${control[@]}" ;;
sparse/2) host_count=2 round_count=40 run_bench "count: 1, hosts: [0], memory: 16MiB, disk_size: $2, queue_depth: 128, iops: 2000" ;;
*)
	sed -n '2,10s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
