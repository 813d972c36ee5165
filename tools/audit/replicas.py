"""Checks P3 on the replicas' records, and finds the rebuilds in them."""

from findings import Findings
from records import Epoch, History, ReplicaRecord, SegmentKey

QUORUM = 2
REPLICA_COUNT = 3

# Holds are the times at which a quorum of one segment reached a higher durable fence, in ascending order.
Holds = list[tuple[int, Epoch]]


def check_fences(history: History, findings: Findings) -> dict[SegmentKey, Holds]:
    """Returns the holds of each segment."""
    return {key: _check_segment(key, records, findings) for key, records in history.segments.items()}


def _check_segment(key: SegmentKey, records: list[ReplicaRecord], findings: Findings) -> Holds:
    process_fences: dict[tuple[int, int], Epoch] = {}
    for record in records:
        replica = (record.process_index, record.joined_version)
        fence = process_fences[replica] = max(process_fences.get(replica, (0, 0)), record.fence)
        if record.epoch and record.is_accepted and record.epoch < fence:
            findings.add("stale_write", f"segment {key}: accepted below the fence {fence}: {record}")

    holds: Holds = []
    durable_fences: dict[int, dict[str, Epoch]] = {}
    write_blocks: dict[tuple[Epoch, int], tuple[int, int]] = {}
    late_acceptors: dict[tuple[Epoch, int, int], set[str]] = {}
    for record in sorted(records, key=lambda item: item.time_ns):
        held_epoch = holds[-1][1] if holds else (0, 0)
        if record.epoch is None:
            if record.is_voting:
                fences = durable_fences.setdefault(record.config_version, {})
                fences[record.node] = max(fences.get(record.node, (0, 0)), record.fence)
                if len(fences) >= QUORUM and (epoch := sorted(fences.values())[-QUORUM]) > held_epoch:
                    holds.append((record.time_ns, epoch))
            continue
        if write_blocks.setdefault((record.epoch, record.sequence), record.blocks) != record.blocks:
            findings.add("reused_version", f"segment {key}: two writes have the version of {record}")
        if record.is_accepted and record.is_voting and record.epoch < held_epoch:
            nodes = late_acceptors.setdefault((record.epoch, record.sequence, record.config_version), set())
            nodes.add(record.node)
            if len(nodes) >= QUORUM:
                findings.add("stale_write", f"segment {key}: a quorum accepted {record} after the hold at {held_epoch}")
    return holds


def count_rejected_writes(history: History) -> int:
    return sum(record.epoch is not None and not record.is_accepted for records in history.segments.values() for record in records)


def check_rebuilds(history: History, failure_ns: int, findings: Findings, wiped_node: str = "") -> list[int]:
    """Requires that some member was rebuilt, and that three members of each segment voted after `failure_ns`.

    A founding member on `wiped_node` has lost its data, so it does not count.
    Returns the time of each rebuilt member's first vote.
    """
    vote_times_ns = []
    for key, records in history.segments.items():
        # Voters record only writes and new fences, so a move that begins after the last of those has only its learner's record.
        last_version = max((record.config_version for record in records if record.is_voting), default=0)
        votes = [record for record in records if record.config_version == last_version and record.is_voting]
        votes = [record for record in votes if record.node != wiped_node or record.joined_version > 1]
        if len({record.node for record in votes if record.time_ns > failure_ns}) < REPLICA_COUNT:
            findings.add("unfinished_rebuild", f"segment {key} has fewer than {REPLICA_COUNT} voters after the failure")
        elif rebuilt_votes := [record.time_ns for record in votes if record.joined_version > 1]:
            vote_times_ns.append(min(rebuilt_votes))
    findings.require(vote_times_ns, "unfinished_rebuild", "no replica was rebuilt")
    return vote_times_ns
