"""Checks that two voters had a write before the guest saw it complete, which no read of a healthy store would show."""

from bisect import bisect_left
from collections import defaultdict

from findings import Findings
from guests import Boot
from records import Epoch, History, ReplicaRecord
from replicas import QUORUM


def check_write_quorums(history: History, boots: list[Boot], findings: Findings) -> int:
    """Returns the number of writes checked. It omits disks of several segments, whose size the history lacks."""
    split_disk_ids = {disk_id for disk_id, index in history.segments if index > 0}
    quorum_times = {key[0]: _list_quorum_times(records) for key, records in history.segments.items()}
    write_count = 0
    for boot in boots:
        for request in boot.requests:
            if request.operation != "write" or not request.end_ns or request.disk_id in split_disk_ids:
                continue
            write_count += 1
            times_ns = quorum_times.get(request.disk_id, {}).get((request.first_block, request.block_count), [])
            index = bisect_left(times_ns, request.start_ns)
            if index == len(times_ns) or times_ns[index] > request.end_ns:
                findings.add("write_without_quorum", f"{boot}: write {request.id} completed before {QUORUM} voters had it")
    return write_count


def _list_quorum_times(records: list[ReplicaRecord]) -> dict[tuple[int, int], list[int]]:
    """Returns, by block range and ascending, the times at which a second voter of one configuration accepted a version."""
    acceptors: dict[tuple[Epoch, int, int], set[str]] = defaultdict(set)
    times_ns: dict[tuple[int, int], list[int]] = defaultdict(list)
    for record in sorted(records, key=lambda item: item.time_ns):
        if record.epoch and record.is_accepted and record.is_voting:
            nodes = acceptors[record.epoch, record.sequence, record.config_version]
            if len(nodes) == QUORUM - 1 and record.node not in nodes:
                times_ns[record.blocks].append(record.time_ns)
            nodes.add(record.node)
    return times_ns
