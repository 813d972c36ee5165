#!/usr/bin/env python3
"""Stands in for `drainless` in a test script that restores the controllers' records and has no step that confirms them.

It executes $DRAINLESS_PROGRAM with its arguments. While that command runs, a child process acts as the
operator: it runs `cluster reconcile --confirm` once the leader asks for it. Use it only on test clusters.
"""

import json
import os
import subprocess
import sys
import time

PROGRAM = os.environ["DRAINLESS_PROGRAM"]
# A witness that is starting ends these waits by itself.
TRANSIENT_STATES = ("awaiting_witnesses", "unwitnessed")
TRANSIENT_WAIT_SECONDS = 8


def run_reconcile(*flags: str) -> dict[str, str]:
    connection_flags = [f"{name}={value}" for name, value in zip(sys.argv, sys.argv[1:]) if name in ("--controllers", "--pki-directory")]
    command = [PROGRAM, "cluster", "reconcile", "--output", "json", "--timeout", "3s", *connection_flags, *flags]
    result = subprocess.run(command, capture_output=True, check=False)
    return dict(json.loads(result.stdout or "{}"))


def confirm_while_running(process_id: int) -> None:
    start_time = time.monotonic()
    time.sleep(0.5)
    while os.getppid() == process_id:
        records = run_reconcile()
        is_transient = records.get("state", "").lower().endswith(TRANSIENT_STATES) and time.monotonic() - start_time < TRANSIENT_WAIT_SECONDS
        if records.get("confirmation_code") and not is_transient:
            run_reconcile("--confirm", records["confirmation_code"])
        time.sleep(0.5)


command_process_id = os.getpid()
if sys.argv[2:3] != ["run"] and os.fork() == 0:
    for descriptor in range(3):
        os.dup2(os.open(os.devnull, os.O_RDWR), descriptor)
    confirm_while_running(command_process_id)
else:
    os.execv(PROGRAM, [PROGRAM, *sys.argv[1:]])
