"""Runs the checks that need nothing but a history."""

import gc
import subprocess
from dataclasses import dataclass
from pathlib import Path

from findings import Findings
from guests import Boot, build_boots
from quorums import check_write_quorums
from records import History, SegmentKey, parse_history
from registers import check_registers
from replicas import Holds, check_fences, count_rejected_writes


@dataclass
class CheckedHistory:
    """A history with what the checks derived from it, for the checks that also know the faults."""

    history: History
    boots: list[Boot]
    holds: dict[SegmentKey, Holds]
    forwarded_write_count: int


def read_history(binary: Path, directory: Path) -> History:
    gc.disable()  # Millions of records are created and none is part of a cycle.
    with subprocess.Popen([binary, "check", "--export", directory], stdout=subprocess.PIPE, text=True) as export:
        assert export.stdout is not None
        history = parse_history(export.stdout)
    if export.returncode != 0:
        history.damage.append(f"the export of {directory} exited with code {export.returncode}")
    return history


def check_history(history: History, findings: Findings) -> CheckedHistory:
    for error in history.damage:
        findings.add("incomplete_history", error)
    boots = build_boots(history, findings)
    read_block_count = check_registers(boots, findings)
    holds = check_fences(history, findings)
    write_count, forwarded_count = check_write_quorums(history, boots, findings)
    findings.require(read_block_count > 0 and holds, "incomplete_history", "there are no reads or no replica records")
    change_count = sum(len({record.config_version for record in records}) - 1 for records in history.segments.values())
    findings.notes.append(
        f"{sum(len(boot.requests) for boot in boots)} requests, {read_block_count} blocks read, "
        f"{sum(len(boot.pauses_ns) for boot in boots)} pauses, {len(boots)} boots, "
        f"{sum(boot.phase != 'finished' for boot in boots)} unfinished, {count_rejected_writes(history)} writes rejected, "
        f"{write_count} write quorums, {forwarded_count} forwarded, {change_count} configurations after the first"
    )
    return CheckedHistory(history, boots, holds, forwarded_count)
