"""Checks that two voters had a write before the guest saw it complete, which no read of a healthy store would show."""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator

from findings import Findings
from guests import Boot, Request
from records import Epoch, History, ReplicaRecord
from replicas import QUORUM

STRIPE_BLOCK_COUNT = 1024


def check_write_quorums(history: History, boots: list[Boot], findings: Findings) -> tuple[int, int]:
    """Returns the number of write parts checked, and of those that completed with only an earlier grant's quorum."""
    # An attachment fences every segment, so each has records.
    segment_counts = Counter(disk_id for disk_id, _ in history.segments)
    segment_quorums = {key: _list_quorums(records) for key, records in history.segments.items()}
    part_count = forwarded_count = 0
    for boot in boots:
        for request in boot.requests:
            if request.operation != "write" or not request.end_ns:
                continue
            for segment_index, blocks in _split_by_stripe_unit(request, segment_counts[request.disk_id] or 1):
                part_count += 1
                quorums = segment_quorums.get((request.disk_id, segment_index), {}).get(blocks, [])
                index = bisect_right(quorums, request.end_ns, key=lambda record: record.time_ns) - 1
                if index < 0 or quorums[index].time_ns < request.start_ns:
                    findings.add("write_without_quorum", f"{boot}: write {request.id} completed before {QUORUM} voters had it")
                elif quorums[index].fence[0] < request.end_grant:
                    forwarded_count += 1
    return part_count, forwarded_count


def _split_by_stripe_unit(request: Request, segment_count: int) -> Iterator[tuple[int, tuple[int, int]]]:
    """Yields each part's segment index, with its first block within that segment and its block count."""
    block, end_block = request.first_block, request.first_block + request.block_count
    while block < end_block:
        unit_index, offset = divmod(block, STRIPE_BLOCK_COUNT)
        row_index, segment_index = divmod(unit_index, segment_count)
        block_count = min(end_block - block, STRIPE_BLOCK_COUNT - offset)
        yield segment_index, (row_index * STRIPE_BLOCK_COUNT + offset, block_count)
        block += block_count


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
