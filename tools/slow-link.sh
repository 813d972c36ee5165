#!/bin/bash
# Runs a command in a new network namespace, in which everything that is sent to a host
# agent's handoff port shares one link of RATE. It needs root and iproute2.
#
#   tools/slow-link.sh 1gbit bin/drainless bench scenarios/memory/large-reads.yaml
set -euo pipefail

if (($# < 2)); then
	echo "usage: $0 RATE COMMAND..." >&2
	exit 2
elif [[ $1 != --in-namespace ]]; then
	exec unshare --net "$0" --in-namespace "$@"
fi
rate=$2
shift 2

ip link set lo up
tc qdisc add dev lo root handle 1: htb direct_qlen 100000
tc class add dev lo parent 1: classid 1:2 htb rate "$rate" burst 128kb cburst 128kb quantum 65536
tc qdisc add dev lo parent 1:2 bfifo limit 2mb

add_port_filters() {
	local -A has_filter
	while sleep 0.5; do
		for port in $(ss -Hltnp | awk '/"drainless-host"/ { sub(/.*:/, "", $4); print $4 }'); do
			if [[ ! -v has_filter[$port] ]]; then
				tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport "$port" 0xffff flowid 1:2
				has_filter[$port]=true
			fi
		done
	done
}

add_port_filters &
trap "kill $!" EXIT
"$@"
