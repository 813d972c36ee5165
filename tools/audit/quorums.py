"""Checks that two voters had a write before the guest saw it complete, which no read of a healthy store would show."""

from bisect import bisect_right
from collections import defaultdict

from findings import Findings
from guests import Boot
from records import Epoch, History, ReplicaRecord
from replicas import QUORUM


def check_write_quorums(history: History, boots: list[Boot], findings: Findings) -> tuple[int, int]:
    """Returns the number of writes checked, and of those that completed with only an earlier grant's quorum.

    It omits disks of several segments, whose size the history lacks.
    """
    split_disk_ids = {disk_id for disk_id, index in history.segments if index > 0}
    disk_quorums = {key[0]: _list_quorums(records) for key, records in history.segments.items()}
    write_count = forwarded_count = 0
    for boot in boots:
        for request in boot.requests:
            if request.operation != "write" or not request.end_ns or request.disk_id in split_disk_ids:
                continue
            write_count += 1
            quorums = disk_quorums.get(request.disk_id, {}).get((request.first_block, request.block_count), [])
            index = bisect_right(quorums, request.end_ns, key=lambda record: record.time_ns) - 1
            if index < 0 or quorums[index].time_ns < request.start_ns:
                findings.add("write_without_quorum", f"{boot}: write {request.id} completed before {QUORUM} voters had it")
            elif quorums[index].fence[0] < request.end_grant:
                forwarded_count += 1
    return write_count, forwarded_count


def _list_quorums(records: list[ReplicaRecord]) -> dict[tuple[int, int], list[ReplicaRecord]]:
    """Returns, by block range and in time order, the records in which a second voter of one configuration accepted a version."""
    acceptors: dict[tuple[Epoch, int, int], set[str]] = defaultdict(set)
    quorums: dict[tuple[int, int], list[ReplicaRecord]] = defaultdict(list)
    for record in sorted(records, key=lambda item: item.time_ns):
        if record.epoch and record.is_accepted and record.is_voting:
            nodes = acceptors[record.epoch, record.sequence, record.config_version]
            if len(nodes) == QUORUM - 1 and record.node not in nodes:
                quorums[record.blocks].append(record)
            nodes.add(record.node)
    return quorums
