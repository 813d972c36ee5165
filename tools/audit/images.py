"""Converts the result of `disk export` to one read of the whole disk, for the register check."""

import struct
from pathlib import Path

from guests import Request, compute_position
from registers import INITIAL_VALUE

BLOCK_BYTES = 4096
_ZERO_BLOCK = bytes(BLOCK_BYTES)
_COUNTER_BITS = 40
_WORD_MASK = 2**64 - 1
# A block has three words of stamp and then wyrand output, whose last 4 bytes a checksum replaces. That is not compared.
_CONTENT = slice(24, BLOCK_BYTES - 4)
_STATE_OFFSETS = [index * 0xA0761D6478BD642F for index in range(1, BLOCK_BYTES // 8 - 2)]


def read_export(path: Path, disk_id: str, start_ns: int, end_ns: int) -> Request:
    """`start_ns` and `end_ns` are the monotonic times of the command."""
    with path.open("rb") as file:
        blocks = iter(lambda: file.read(BLOCK_BYTES), b"")
        stamps = [_parse_block(block, disk_id, index) for index, block in enumerate(blocks)]
    start, end = compute_position(start_ns), compute_position(end_ns)
    return Request(path.name, "read", disk_id, 0, len(stamps), start_ns, False, start_ns, start, end, end_ns, stamps=stamps)


def _parse_block(block: bytes, disk_id: str, block_index: int) -> str:
    if block == _ZERO_BLOCK:
        return INITIAL_VALUE
    stamped_disk_id, offset, write_id = struct.unpack_from("<3Q", block)
    if (stamped_disk_id, offset) != (int(disk_id, 16), block_index * BLOCK_BYTES):
        return "misplaced"
    state = _mix_bits(_mix_bits(_mix_bits(stamped_disk_id) + offset) + write_id)
    expected = struct.pack(f"<{len(_STATE_OFFSETS)}Q", *[_mix_bits(state + state_offset) for state_offset in _STATE_OFFSETS])
    if not expected.startswith(block[_CONTENT]):
        return "corrupt"
    return f"{write_id >> _COUNTER_BITS}:{write_id % 2**_COUNTER_BITS}"


def _mix_bits(value: int) -> int:
    value &= _WORD_MASK
    product = value * (value ^ 0xE7037ED1A0B428DB)
    return (product >> 64) ^ (product & _WORD_MASK)
