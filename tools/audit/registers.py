"""Checks P1: each block is a linearizable register, across migrations, boots and VMs.

Every write has a unique value, so the zone test of Gibbons and Korach decides this without a search. A value's
cluster is its write and the reads that returned it. If the cluster's earliest end precedes its latest start, the
value must be current for that whole interval (a forward zone). Otherwise it must be current at one moment between the
two (a backward zone). The history is linearizable if no read precedes its write, no two forward zones overlap, and no
backward zone lies inside a forward zone.
"""

import math
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise

from findings import Findings
from guests import Boot, Request

INITIAL_VALUE = "zero"


@dataclass(slots=True)
class _Cluster:
    write_start: float
    earliest_end: float
    latest_start: float


def check_registers(boots: list[Boot], findings: Findings) -> int:
    """Takes `boots` ordered by their start, and returns the number of blocks that reads returned."""
    requests_by_disk: dict[str, list[list[Request]]] = defaultdict(list)
    for boot in boots:
        boot_requests: dict[str, list[Request]] = defaultdict(list)
        for request in boot.requests:
            if request.operation != "flush":
                boot_requests[request.disk_id].append(request)
        for disk_id, requests in boot_requests.items():
            requests_by_disk[disk_id].append(requests)
    return sum(_check_disk(disk_id, per_boot, findings) for disk_id, per_boot in requests_by_disk.items())


def _check_disk(disk_id: str, requests_per_boot: list[list[Request]], findings: Findings) -> int:
    clusters: dict[int, dict[str, _Cluster]] = defaultdict(lambda: {INITIAL_VALUE: _Cluster(-2, -1, -2)})
    last_write_ends: dict[int, float] = {}
    # A write takes effect before any request of a later boot, or never. A boot's takeover is only known to precede its
    # first completion, so its earlier requests count as started just before that, which keeps their own order.
    deadline = math.inf
    for requests in reversed(requests_per_boot):
        first_end = min(request.end for request in requests)
        if first_end < deadline:
            for request in requests:
                request.start = max(request.start, first_end - 1)
        for write in (request for request in requests if request.operation == "write"):
            is_acknowledged = write.end < math.inf
            if write.start > deadline:
                findings.require(not is_acknowledged, "stale_write", f"disk {disk_id}: deposed write {write.id} completed")
                continue
            for block in range(write.first_block, write.first_block + write.block_count):
                # An unacknowledged write that nobody reads must constrain nothing, so it has no start yet.
                latest_start = write.start if is_acknowledged else -math.inf
                clusters[block][write.id] = _Cluster(write.start, min(write.end, deadline), latest_start)
                if is_acknowledged:
                    last_write_ends[block] = max(last_write_ends.get(block, 0), min(write.end, deadline))
        deadline = min(deadline, first_end - 2)

    read_block_count = 0
    for read in (request for requests in requests_per_boot for request in requests):
        for block, value in enumerate(read.stamps, read.first_block):
            read_block_count += 1
            cluster = clusters[block].get(value)
            if cluster is None or read.end < cluster.write_start:
                findings.add("wrong_read", f"disk {disk_id} block {block}: read {read.id} returned {value}")
                continue
            cluster.earliest_end = min(cluster.earliest_end, read.end)
            cluster.latest_start = max(cluster.latest_start, cluster.write_start, read.start)
            if read.start > last_write_ends.get(block, math.inf):
                del last_write_ends[block]

    for block, block_clusters in clusters.items():
        if conflict := _find_zone_conflict(block_clusters):
            findings.add("stale_read", f"disk {disk_id} block {block}: no order explains the values {conflict}")
    for block in last_write_ends:
        findings.add("incomplete_history", f"disk {disk_id} block {block} was not read after its last write")
    return read_block_count


def _find_zone_conflict(clusters: dict[str, _Cluster]) -> tuple[str, str] | None:
    forward = sorted(
        (cluster.earliest_end, cluster.latest_start, value)
        for value, cluster in clusters.items()
        if cluster.earliest_end < cluster.latest_start
    )
    for (_, first_high, first_value), (second_low, _, second_value) in pairwise(forward):
        if second_low < first_high:
            return first_value, second_value
    for value, cluster in clusters.items():
        if cluster.latest_start < cluster.earliest_end:
            index = bisect_left(forward, cluster.latest_start, key=lambda zone: zone[0]) - 1
            if index >= 0 and cluster.earliest_end < forward[index][1]:
                return forward[index][2], value
    return None
