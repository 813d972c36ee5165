#!/usr/bin/env python3
"""Patches hosts in a wave, with a program that needs no reboot. See docs/api.md."""

import argparse
import os
import secrets
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import grpc
from api.v1 import operator_pb2_grpc, wave_pb2
from google.protobuf.message import Message

CALL_TIMEOUT_SECONDS = 30
FAILOVER_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.2


class Operator:
    """Sends each call to the controller that leads."""

    def __init__(self, addresses: list[str], pki_directory: Path) -> None:
        files = [(pki_directory / name).read_bytes() for name in ("ca.crt", "node.key", "node.crt")]
        credentials = grpc.ssl_channel_credentials(*files)
        options = [("grpc.ssl_target_name_override", "controller.drainless.internal")]
        self.stubs = [operator_pb2_grpc.OperatorServiceStub(grpc.secure_channel(address, credentials, options)) for address in addresses]

    def call_method(self, name: str, request: Message) -> Any:
        """Repeats request through a failover, which its request_id makes safe."""
        deadline = time.monotonic() + FAILOVER_TIMEOUT_SECONDS
        while True:
            try:
                return getattr(self.stubs[0], name)(request, timeout=CALL_TIMEOUT_SECONDS)
            except grpc.RpcError as error:
                if error.code() not in (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED) or time.monotonic() > deadline:
                    raise
                self.stubs.append(self.stubs.pop(0))
                time.sleep(POLL_INTERVAL_SECONDS)


def create_request_id() -> int:
    return secrets.randbits(64)


def patch_safe_host(operator: Operator, wave_id: int, program: str) -> None:
    claim = wave_pb2.ClaimWaveHostsRequest(request_id=create_request_id(), id=wave_id, max_count=1)
    for name in operator.call_method("ClaimWaveHosts", claim).names:
        try:
            subprocess.run([program, name], check=True)
            failure = ""
        except (OSError, subprocess.CalledProcessError) as error:
            failure = str(error)
        acknowledgement = wave_pb2.AcknowledgePatchRequest(
            request_id=create_request_id(), id=wave_id, names=[name], claim_id=claim.request_id, failure=failure
        )
        operator.call_method("AcknowledgePatch", acknowledgement)


def run_wave() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--patch", required=True, help="program to run for each safe host, with the host's name as its argument")
    parser.add_argument("--health-seconds", type=float, default=120, help="how long a patched host must stay healthy")
    parser.add_argument("hosts", nargs="+")
    arguments = parser.parse_args()
    operator = Operator(os.environ["DRAINLESS_CONTROLLERS"].split(","), Path(os.environ["DRAINLESS_PKI_DIRECTORY"]))

    policy = wave_pb2.WavePolicy(needs_acknowledgement=True, skips_reboot=True, health_period_ns=int(arguments.health_seconds * 1e9))
    request = wave_pb2.StartWaveRequest(request_id=create_request_id(), names=arguments.hosts, policy=policy)
    plan = operator.call_method("PlanWave", wave_pb2.PlanWaveRequest(wave=request))
    if plan.blocker_count:
        sys.exit(f"no plan found: {plan.blockers}")
    wave = operator.call_method("StartWave", request)
    while wave.state in (wave_pb2.WAVE_STATE_RUNNING, wave_pb2.WAVE_STATE_PAUSED):
        time.sleep(POLL_INTERVAL_SECONDS)
        patch_safe_host(operator, wave.id, arguments.patch)
        wave = operator.call_method("GetWave", wave_pb2.GetWaveRequest(id=wave.id))
    print(f"{wave.done_count} of {wave.drain.host_count} hosts are done")
    has_harmed_vms = wave.lost_vm_count or wave.drain.broken_network_count
    if wave.state != wave_pb2.WAVE_STATE_FINISHED or wave.done_count < wave.drain.host_count or has_harmed_vms:
        sys.exit("the wave has not succeeded; see 'drainless wave report'")


if __name__ == "__main__":
    run_wave()
