#!/usr/bin/env python3
"""Prints this machine's cumulative counters as one JSON line per interval. Usage: sample-machine.py INTERFACE DURATION_S

time-breakdown.py reads the output.
"""

import json
import os
import sys
import time
from pathlib import Path

INTERVAL_S = 0.1
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_sample(interface: str) -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, steal = (int(field) / TICKS_PER_SECOND for field in Path("/proc/stat").read_text().split()[1:9])
    statistics = Path("/sys/class/net", interface, "statistics")
    return {
        "unix_s": round(time.time(), 3),
        "user_s": round(user + nice, 2),
        "kernel_s": round(system + irq + softirq, 2),
        "disk_wait_s": iowait,
        "steal_s": steal,
        "idle_s": idle,
        "sent_bytes": int((statistics / "tx_bytes").read_text()),
        "received_bytes": int((statistics / "rx_bytes").read_text()),
    }


end_time = time.monotonic() + float(sys.argv[2])
while time.monotonic() < end_time:
    print(json.dumps(read_sample(sys.argv[1])), flush=True)
    time.sleep(INTERVAL_S)
