"""Parses the JSON Lines of `drainless check --export` (docs/development/history.md)."""

import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

EXPORT_VERSION = 1

JsonObject = dict[str, Any]
Epoch = tuple[int, int]
SegmentKey = tuple[str, int]


@dataclass
class Incarnation:
    """One copy of a VM on one host, with its records in execution order."""

    vm_id: str
    vm_name: str
    host: str
    grant: int
    disk_ids: list[str]
    records: list[JsonObject] = field(default_factory=list)


class ReplicaRecord(NamedTuple):
    """An epoch check of a write, or with `epoch` None a fence that became durable."""

    time_ns: int
    node: str
    process_index: int
    config_version: int
    joined_version: int
    is_voting: bool
    fence: Epoch
    epoch: Epoch | None
    sequence: int
    blocks: tuple[int, int]
    is_accepted: bool


@dataclass
class History:
    """All records of one run on one machine."""

    incarnations: list[Incarnation] = field(default_factory=list)
    segments: dict[SegmentKey, list[ReplicaRecord]] = field(default_factory=dict)
    damage: list[str] = field(default_factory=list)
    wall_offset_ns: int = 0


def parse_history(lines: Iterable[str]) -> History:
    """Raises ValueError for another export version or for more than one clock domain."""
    history = History()
    clock_domains: set[str] = set()
    node, process_index = "", 0
    for record in map(json.loads, lines):
        match record["type"]:
            case "replica_write" | "replica_fence":
                segment = history.segments.setdefault((record["disk"], record["segment"]), [])
                segment.append(_parse_replica_record(record, node, process_index))
            case "export":
                if record["version"] != EXPORT_VERSION:
                    raise ValueError(f"the export has version {record['version']}, expected {EXPORT_VERSION}")
            case "damage":
                history.damage.append(record["error"])
            case "store_process":
                node, process_index = record["node"], process_index + 1
                clock_domains.add(record["clock_domain"])
            case "incarnation":
                disk_ids = [disk["id"] for disk in record["disks"]]
                history.incarnations.append(Incarnation(record["vm_id"], record["vm"], record["host"], record["grant"], disk_ids))
                history.wall_offset_ns = record["wall_offset_ns"]
                clock_domains.add(record["clock_domain"])
            case _:
                history.incarnations[-1].records.append(record)
    if len(clock_domains) > 1:
        raise ValueError(f"the history has {len(clock_domains)} clock domains, expected 1")
    return history


def _parse_replica_record(record: JsonObject, node: str, process_index: int) -> ReplicaRecord:
    epoch = record.get("epoch")
    return ReplicaRecord(
        record["time_ns"],
        node,
        process_index,
        record["config_version"],
        record["joined_version"],
        record["voting"],
        (record["fence"][0], record["fence"][1]),
        (epoch[0], epoch[1]) if epoch else None,
        record.get("sequence", 0),
        (record.get("first_block", 0), record.get("block_count", 0)),
        record.get("accepted", False),
    )
