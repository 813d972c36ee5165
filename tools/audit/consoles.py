"""Checks what guest_init.sh has printed, over all boots of one VM, against itself and an export of its disk."""

import re
from collections import defaultdict

from findings import Findings
from images import BLOCK_BYTES

WRITER_COUNT = 4
BLOCKS_PER_WRITER = 16
BLOCK_STRIDE = 1024
WRITE_PATTERN = re.compile(r"write (\w{8}) (\d) (\d+) (\d+) \[(.*?)\]")
MEMORY_PATTERN = re.compile(r"memory (\w{8}) (\w{32}) ")
_FAILURE_PATTERN = re.compile(r".*(?:I/O error|Kernel panic|BUG:|Oops|segfault|is not a head).*")


def check_consoles(consoles: list[str], image: bytes, findings: Findings) -> None:
    """Each of `consoles` has one boot up to its end, when each writer may have had one unreported write."""
    allowed_values: dict[int, set[str]] = defaultdict(lambda: {""})
    for console in consoles:
        for line in _FAILURE_PATTERN.findall(console):
            findings.add("guest_failure", line)
        checksums = set(MEMORY_PATTERN.findall(console))
        findings.require(len(checksums) == 1, "memory_mismatch", f"one boot printed the checksums {checksums}")
        boot_id, next_sequences = "", [0] * WRITER_COUNT
        for match in WRITE_PATTERN.finditer(console):
            boot_id, writer, sequence, block, value = match[1], int(match[2]), int(match[3]), int(match[4]), match[5].rstrip(",")
            findings.require(sequence >= next_sequences[writer], "dual_run", f"repeated: {match[0]}")
            findings.require(sequence <= next_sequences[writer], "incomplete_history", f"a gap precedes {match[0]}")
            findings.require(value in allowed_values[block], "stale_read", f"{match[0]}, expected {allowed_values[block]}")
            allowed_values[block], next_sequences[writer] = {f"{boot_id}.{writer}.{sequence}"}, sequence + 1
        for writer, sequence in enumerate(next_sequences):
            allowed_values[sequence % BLOCKS_PER_WRITER * BLOCK_STRIDE + writer].add(f"{boot_id}.{writer}.{sequence}")
    for block in range(max(len(image) // BLOCK_BYTES, max(allowed_values) + 1)):
        data = image[block * BLOCK_BYTES : (block + 1) * BLOCK_BYTES]
        if data not in map(encode_block, allowed_values[block]):
            findings.add("wrong_read", f"exported block {block} starts with {data[:32]!r}, expected {allowed_values[block]}")


def encode_block(value: str) -> bytes:
    return f"{value:>31}\n".encode() * (BLOCK_BYTES // 32) if value else bytes(BLOCK_BYTES)
