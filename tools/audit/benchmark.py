"""Runs one scenario with `drainless bench`, and checks its history against the injector's log."""

import json
import math
import os
import re
import statistics
import subprocess
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from checker import CheckedHistory, check_history, read_history
from findings import TIMING_PREFIX, Findings
from guests import Boot, check_boot_ends, check_boot_overlap
from records import JsonObject
from replicas import check_rebuilds

MAX_PAUSE_MS = 100
MAX_PAUSE_AFTER_HEAL_MS = 5000
MAX_LATENCY_MS = 200
# The history gives the wave's start only approximately.
WAVE_START_TOLERANCE_S = 2
# A guest's last record may precede the power loss by this long if it was paused in doubt.
MAX_DOUBT_S = 10
SAMPLE_INTERVAL_S = 0.1

# Monotonic times with the number of runnable threads, to tell an overloaded machine from a stall of the product.
LoadSamples = list[tuple[int, int]]


@dataclass(frozen=True)
class Run:
    """One scenario. With `mutation` the checker must find `expected_kind`; with `has_rebuild` latency is checked."""

    scenario: Path
    mutation: str = ""
    expected_kind: str = ""
    has_rebuild: bool = False
    needs_forwarding: bool = False


def run_scenario(binary: Path, run: Run, directory: Path, seed: int | None) -> LoadSamples:
    """Leaves the history, the report and the output in `directory`."""
    command: list[str | Path] = [binary, "bench", run.scenario, "--store-directory", directory]
    command += ["--history", directory / "history", "--report", directory / "report.json"]
    command += ["--stall-timeout", "4s" if run.expected_kind == "missing_completion" else "45s"]
    command += [] if seed is None else ["--seed", str(seed)]
    environment = os.environ | {"DRAINLESS_MUTATION": run.mutation}
    load: LoadSamples = []
    with (
        (directory / "output.txt").open("w") as output,
        subprocess.Popen(command, stdout=output, stderr=output, env=environment) as process,
    ):
        while process.poll() is None:
            load.append((time.monotonic_ns(), int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])))
            time.sleep(SAMPLE_INTERVAL_S)
    return load


def check_scenario(binary: Path, run: Run, directory: Path, load: LoadSamples) -> Findings:
    thread_count = statistics.median(count for _, count in load)
    findings = Findings(notes=[f"a median of {thread_count:.0f} runnable threads on {os.cpu_count()} CPUs"])
    checked = check_history(read_history(binary, directory / "history"), findings)
    check_boot_overlap(checked.boots, [], findings)
    if run.mutation:
        check_boot_ends(checked.boots, [], findings)
        verdict = Findings(notes=[f"the checker found {dict(findings.counts)}"])
        verdict.require(findings.counts[run.expected_kind], "undetected_mutation", f"expected {run.expected_kind}")
        return verdict

    report = json.loads((directory / "report.json").read_text())
    wave_start_ns = _estimate_wave_start_ns(checked.boots, run.scenario)
    excused = [boot for boot in checked.boots if _is_powered_off(boot, report["fault_log"], wave_start_ns)]
    check_boot_ends(checked.boots, excused, findings)
    _check_report(report, checked.boots, findings)
    if run.needs_forwarding:
        findings.require(checked.forwarded_write_count, "incomplete_history", "no write completed with the source's quorum")
    if run.has_rebuild:
        _check_latency(checked, report, wave_start_ns, load, findings)
    return findings


def _estimate_wave_start_ns(boots: list[Boot], scenario: Path) -> int:
    warmup = re.search(r"warmup: (\d+)s", scenario.read_text())
    if warmup is None:
        raise ValueError(f"{scenario} has no warmup in whole seconds")
    return max(boot.workload_start_ns for boot in boots if boot.grant == 1) + int(warmup[1]) * 10**9


def _is_powered_off(boot: Boot, fault_log: list[JsonObject], wave_start_ns: int) -> bool:
    end_s = (boot.end_ns - wave_start_ns) / 1e9
    latest_s = end_s + (MAX_DOUBT_S if boot.is_paused else WAVE_START_TOLERANCE_S)
    return any(
        fault["action"] == "power_off"
        and (fault["node"] == boot.last_host or (boot.is_paused and fault["node"].startswith("host")))
        and end_s - WAVE_START_TOLERANCE_S <= fault["start_s"] <= latest_s
        for fault in fault_log
    )


def _check_report(report: JsonObject, boots: list[Boot], findings: Findings) -> None:
    failures = report["failed_attempt_reasons"]
    has_only_deadline_failures = all("pause deadline" in failure for failure in failures)
    for reason in report["invalid_reasons"]:
        is_timing = ("rolled back" in reason and has_only_deadline_failures) or "apart" in reason
        findings.add(TIMING_PREFIX + "invalid_run" if is_timing else "invalid_run", f"{reason}; failed attempts: {failures}")
    violations = {kind: count for kind, count in report["violations"].items() if count}
    findings.require(not violations, "reported_violation", str(violations))
    findings.require(not report["unexpected_exits"], "crash", str(report["unexpected_exits"]))
    findings.require(report["hosts"]["emptied"] == report["hosts"]["requested"], "host_not_emptied", str(report["hosts"]))

    pauses_ms = [pause_ns / 1e6 for boot in boots for pause_ns in boot.pauses_ns]
    longest_ms, reported = max(pauses_ms, default=0), report["pause_all_ms"]
    findings.require(
        reported["count"] == len(pauses_ms) and abs(reported["max"] - longest_ms) < 1,
        "wrong_report",
        f"pause_all_ms is {reported}, and the history has {len(pauses_ms)} pauses of up to {longest_ms:.1f} ms",
    )
    p99_ms, after_heal_ms = report["pause_ms"]["p99"], report["paused_after_heal_max_ms"]
    findings.require(p99_ms < MAX_PAUSE_MS, TIMING_PREFIX + "pause", f"p99 is {p99_ms} ms")
    findings.require(after_heal_ms < MAX_PAUSE_AFTER_HEAL_MS, TIMING_PREFIX + "pause_after_heal", f"{after_heal_ms} ms")
    findings.notes.append(
        f"{sum(fault['fired'] for fault in report['faults'])} faults, {report['handoffs']['in_doubt']} handoffs in doubt, "
        f"non-exempt pause p99 {p99_ms:.1f} ms, longest pause after a fault had ended {after_heal_ms:.0f} ms"
    )


def _check_latency(
    checked: CheckedHistory, report: JsonObject, wave_start_ns: int, load: LoadSamples, findings: Findings
) -> None:
    def get_wave_seconds(time_ns: int) -> float:
        return (time_ns - wave_start_ns) / 1e9

    faults = report["fault_log"]
    failure_ns = wave_start_ns + int((faults[-1]["start_s"] + WAVE_START_TOLERANCE_S) * 1e9)
    wiped_node = faults[-1]["node"] if faults[-1]["action"] == "wipe" else ""
    vote_times_s = [get_wave_seconds(time_ns) for time_ns in check_rebuilds(checked.history, failure_ns, findings, wiped_node)]
    longest_ms: Counter[int] = Counter()
    for boot in checked.boots:
        for request in boot.requests:
            if request.is_workload and request.end_ns > wave_start_ns:
                second, latency_ms = int(get_wave_seconds(request.end_ns)), (request.end_ns - request.scheduled_ns) // 10**6
                longest_ms[second] = max(longest_ms[second], latency_ms)
                if latency_ms >= MAX_LATENCY_MS:
                    findings.add(TIMING_PREFIX + "latency", f"{boot}: {request.id} took {latency_ms} ms in second {second}")
    thread_counts: Counter[int] = Counter()
    for time_ns, thread_count in load:
        second = math.floor(get_wave_seconds(time_ns))
        thread_counts[second] = max(thread_counts[second], thread_count)
    outages = " and ".join(f"{fault['start_s']:.1f} to {fault['end_s']:.1f} s" for fault in faults)
    findings.notes += [
        f"{faults[0]['node']} failed from {outages}; {len(vote_times_s)} rebuilt replicas first voted "
        f"from {min(vote_times_s, default=0):.1f} to {max(vote_times_s, default=0):.1f} s",
        f"longest request {max(longest_ms.values())} ms; by second: {[longest_ms[second] for second in sorted(longest_ms)]}",
        f"most runnable threads on the machine, by second: {[thread_counts[second] for second in sorted(longest_ms)]}",
    ]
