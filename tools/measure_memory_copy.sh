#!/usr/bin/env bash
# Moves one stand-in back and forth on a new local cluster, and prints each attempt's rate, CPU time and pause.
# The first attempt gets cold memory, and each later one what its predecessor has just freed.
# Usage, after `make build`: tools/measure_memory_copy.sh [GIB [COUNT [MIGRATE_FLAG...]]]
set -euo pipefail
memory_gib=${1:-8} attempt_count=${2:-6}
shift $(($# < 2 ? $# : 2))
PATH=$PWD/bin:$PATH
DRAINLESS_CLUSTER_DIRECTORY=$(mktemp -d)
export DRAINLESS_CLUSTER_DIRECTORY DRAINLESS_HOST_MEMORY=$((2 * memory_gib))GiB
trap 'drainless cluster down >/dev/null; rm -rf "$DRAINLESS_CLUSTER_DIRECTORY"' EXIT

# get_cpu_ticks prints the CPU time of the agent of host $1, in hundredths of a second.
get_cpu_ticks() {
	awk '{print $14 + $15}' "/proc/$(pgrep --oldest --parent "$(pgrep -of "supervise -- $DRAINLESS_CLUSTER_DIRECTORY")" -f "/host-$1")/stat"
}

drainless cluster up --hosts 2 >/dev/null 2>&1
drainless vm create large --host host-0 --vmm standin --memory "${memory_gib}GiB" --dirty-rate 10MiB --disk-size 64MiB --iops 200 >/dev/null 2>&1
for ((index = 0; index < attempt_count; index++)); do
	source=$((index % 2)) destination=$((1 - index % 2))
	source_ticks=$(get_cpu_ticks $source) destination_ticks=$(get_cpu_ticks $destination)
	result=$(drainless vm migrate large --to "host-$destination" --attempts 1 --output json "$@" 2>/dev/null || drainless migration list --limit 1 --output json 2>/dev/null)
	awk -F '[:,]' -v gib="$memory_gib" -v source=$(($(get_cpu_ticks $source) - source_ticks)) -v destination=$(($(get_cpu_ticks $destination) - destination_ticks)) '
		{ gsub(/[" ]/, ""); value[$1] = $2 }
		END { printf "%s: first round %.2f GiB/s, CPU-s/GiB %.2f + %.2f, pause %.2f ms\n", value["outcome"],
			gib * 1e9 / value["first_round_ns"], source / 100 / gib, destination / 100 / gib, value["pause_ns"] / 1e6 }' <<<"$result"
done
