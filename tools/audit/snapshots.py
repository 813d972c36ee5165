"""Checks that a snapshot has what a power loss at one instant of its command would have left on all of its disks."""

import math
import struct
from collections import defaultdict
from dataclasses import dataclass, field

from findings import Findings
from guests import Boot
from registers import INITIAL_VALUE

BLOCK_BYTES = 4096
_CHECKSUM_BYTES = 4
_HEADER = struct.Struct("<3Q")
_CONTENT = struct.Struct(f"<{(BLOCK_BYTES - _HEADER.size) // 8}Q")
_COUNTER_BITS = 40
_MASK = (1 << 64) - 1


@dataclass
class Snapshot:
    """The times enclose `snapshot create`, on the histories' clock. `stamps` has each block's value, by disk id."""

    name: str
    start_ns: int
    end_ns: int
    stamps: dict[str, list[str]] = field(default_factory=dict)


@dataclass(slots=True)
class _Write:
    """`visible_ns` is the write's completion or, if earlier, that of the first read that returned it."""

    start_ns: float
    visible_ns: float


def _mix_bits(value: int) -> int:
    product = (value & _MASK) * (value & _MASK ^ 0xE7037ED1A0B428DB)
    return product >> 64 ^ product & _MASK


def build_block(disk_id: int, offset: int, write_id: int) -> bytes:
    """Returns what the stand-in writes (internal/testing/history/stamp.go), without the final checksum."""
    state = _mix_bits(_mix_bits(_mix_bits(disk_id) + offset) + write_id)
    words = (_mix_bits(state + 0xA0761D6478BD642F * (index + 1)) for index in range(_CONTENT.size // 8))
    return (_HEADER.pack(disk_id, offset, write_id) + _CONTENT.pack(*words))[:-_CHECKSUM_BYTES]


def parse_stamps(image: bytes, disk_id: str) -> list[str]:
    stamps = []
    for offset in range(0, len(image), BLOCK_BYTES):
        block = image[offset : offset + BLOCK_BYTES]
        write_id = _HEADER.unpack_from(block)[2]
        if block == bytes(BLOCK_BYTES):
            stamps.append(INITIAL_VALUE)
        elif block.startswith(build_block(int(disk_id, 16), offset, write_id)):
            stamps.append("{}:{}".format(*divmod(write_id, 1 << _COUNTER_BITS)))
        else:
            stamps.append("corrupt")
    return stamps


def check_snapshots(snapshots: list[Snapshot], boots: list[Boot], findings: Findings) -> None:
    """The instant must follow the start of each write that the snapshot has, and precede each write that replaced one."""
    writes = _index_writes(boots)
    for snapshot in snapshots:
        earliest: tuple[float, str] = (snapshot.start_ns, "the command's start")
        latest: tuple[float, str] = (snapshot.end_ns, "the command's end")
        for disk_id, stamps in snapshot.stamps.items():
            for block, value in enumerate(stamps):
                block_writes, location = writes[disk_id, block], f"disk {disk_id} block {block}"
                if (write := block_writes.get(value)) is None:
                    findings.add("wrong_snapshot", f"{snapshot.name}: {location} has {value}, which no guest wrote there")
                    continue
                earliest = max(earliest, (write.start_ns, f"the start of {value} on {location}"))
                later_writes = [other.visible_ns for other in block_writes.values() if other.start_ns > write.visible_ns]
                latest = min(latest, (min(later_writes, default=math.inf), f"the overwrite of {value} on {location}"))
        findings.require(earliest[0] <= latest[0], "wrong_snapshot", f"{snapshot.name}: {latest} precedes {earliest}")


def _index_writes(boots: list[Boot]) -> dict[tuple[str, int], dict[str, _Write]]:
    writes: dict[tuple[str, int], dict[str, _Write]] = defaultdict(lambda: {INITIAL_VALUE: _Write(-2, -1)})
    requests = [request for boot in boots for request in boot.requests]
    for request in (request for request in requests if request.operation == "write"):
        for block in range(request.first_block, request.first_block + request.block_count):
            writes[request.disk_id, block][request.id] = _Write(request.start_ns, request.end_ns or math.inf)
    for request in requests:
        for block, value in enumerate(request.stamps, request.first_block):
            if write := writes[request.disk_id, block].get(value):
                write.visible_ns = min(write.visible_ns, request.end_ns)
    return writes
