#!/usr/bin/env python3
"""Prints the main figures of each benchmark report on one line. Usage: summarize-report.py REPORT..."""

import json
import sys
from pathlib import Path


def format_report(path: Path) -> str:
    report = json.loads(path.read_text())
    pause = report["pause_ms"]
    validity = "valid" if report["valid"] else f"INVALID({'; '.join(report['invalid_reasons'])[:80]})"
    return (
        f"{Path(report['scenario']).stem}{' control' if report['control'] else ''}: {validity}"
        f" violations={sum(report['violations'].values())} s={report['duration_s']:.1f}"
        f" pause={pause['p50']:.1f}/{pause['p99']:.1f}/{pause['max']:.1f} stall99={report['io_stall_ms']['p99']:.0f}"
        f" over200={report['requests_over_200ms']} iops={report['iops']:.0f} sent={report['handoffs']['max_sent_ratio']:.1f}"
        f" cpu={report['cpu_seconds']['host']:.0f}+{report['cpu_seconds']['store']:.0f}"
    )


for argument in sys.argv[1:]:
    print(format_report(Path(argument)))
