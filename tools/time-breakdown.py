#!/usr/bin/env python3
"""Prints where a wave's time went, as Markdown. Usage: time-breakdown.py REPORT SAMPLE_PATTERN

REPORT is from `drainless bench --report`. SAMPLE_PATTERN is the path of each machine's output
of sample-machine.py, with {} for the machine's address.
"""

import json
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]
CPU_STATES = ("user_s", "kernel_s", "disk_wait_s", "steal_s", "idle_s")
LISTED_HOST_COUNT = 6
# The time at which an attempt has finished each phase.
PHASES: dict[str, Callable[[dict[str, float]], float]] = {
    "Command received": lambda attempt: attempt["start_s"],
    "Pre-copy ended, pause begun": lambda attempt: attempt["pause_start_s"],
    "Guest resumed": lambda attempt: attempt["pause_start_s"] + attempt["pause_ms"] / 1000,
    "Disks held": lambda attempt: attempt["pause_start_s"] + (attempt["pause_ms"] + attempt["time_to_hold_ms"]) / 1000,
    "Recorded as completed": lambda attempt: attempt["end_s"],
}


def get_percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def print_table(header: list[str], rows: Iterable[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def measure_usage(samples: list[Record], start_unix_s: float, end_unix_s: float) -> Record:
    """Returns the share of each CPU state and the traffic, between the samples that enclose the interval."""
    first = [sample for sample in samples if sample["unix_s"] <= start_unix_s][-1]
    last = next(sample for sample in samples if sample["unix_s"] >= end_unix_s)
    total_s = sum(last[state] - first[state] for state in CPU_STATES)
    usage = {state: 100 * (last[state] - first[state]) / total_s for state in CPU_STATES}
    return usage | {key: (last[key] - first[key]) / (last["unix_s"] - first["unix_s"]) / 2**20 for key in ("sent_bytes", "received_bytes")}


def format_usage(usage: Record) -> list[str]:
    return [f"{value:.0f}" for value in usage.values()]


def main() -> None:
    report = json.loads(Path(sys.argv[1]).read_text())
    start_unix_s = report["start_unix_s"]
    attempts_by_source: dict[str, list[Record]] = defaultdict(list)
    for attempt in report["attempt_log"]:
        attempts_by_source[attempt["source"]].append(attempt)
    finish_times = {
        phase: {source: max(get_time(attempt) for attempt in attempts if attempt["state"] == "completed") for source, attempts in attempts_by_source.items()}
        for phase, get_time in PHASES.items()
    }
    print_table(
        ["A host's last VM (s)", "50%", "90%", "Last"],
        ([phase, *(f"{get_percentile(times.values(), share):.2f}" for share in (0.5, 0.9, 1))] for phase, times in finish_times.items()),
    )

    end_times = finish_times["Recorded as completed"]
    end_unix_s = start_unix_s + get_percentile(end_times.values(), 0.9)
    usage_by_node: dict[str, Record] = {}
    usages_by_role: dict[str, list[Record]] = defaultdict(list)
    for machine in report["hardware"]:
        samples = [json.loads(line) for line in Path(sys.argv[2].format(machine["address"])).read_text().splitlines()]
        usage = measure_usage(samples, start_unix_s, end_unix_s)
        usage_by_node.update(dict.fromkeys(machine["nodes"], usage))
        roles = {"source" if node in attempts_by_source else node.rsplit("-", 1)[0].replace("host", "destination") for node in machine["nodes"]}
        usages_by_role[" and ".join(sorted(roles)) or "benchmark"].append(usage)
    usage_header = ["User %", "Kernel %", "Disk wait %", "Steal %", "Idle %", "Sent MiB/s", "Received MiB/s"]
    print_table(
        ["Mean until 90% were empty", *usage_header],
        ([f"{role} ({len(usages)})", *format_usage({key: statistics.mean(usage[key] for usage in usages) for key in usages[0]})] for role, usages in usages_by_role.items()),
    )

    print_table(
        ["Last hosts", "Empty (s)", "Failed attempts", "Sent MiB", "Longest pause (ms)", *usage_header],
        (
            [
                source,
                f"{end_times[source]:.2f}",
                str(sum(attempt["state"] != "completed" for attempt in attempts_by_source[source])),
                f"{sum(attempt['sent_bytes'] for attempt in attempts_by_source[source]) / 2**20:.0f}",
                f"{max(attempt['pause_ms'] for attempt in attempts_by_source[source]):.0f}",
                *format_usage(usage_by_node[source]),
            ]
            for source in sorted(end_times, key=end_times.__getitem__, reverse=True)[:LISTED_HOST_COUNT]
        ),
    )


main()
