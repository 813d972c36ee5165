#!/usr/bin/python3
"""Patches hosts in a wave through the operator API, and runs a command for each safe host.

It needs Debian's python3-grpcio, python3-protobuf and protobuf-compiler-grpc.
Generate the modules that it imports from the directory that contains api/v1:

    protoc --python_out OUTPUT --grpc_out OUTPUT --plugin protoc-gen-grpc=/usr/bin/grpc_python_plugin api/v1/*.proto
    PYTHONPATH=OUTPUT run_wave.py --controllers HOST:PORT --pki-directory operator --command ./patch host-0 host-1
"""

import argparse
import secrets
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import grpc
from api.v1 import operator_pb2_grpc, wave_pb2

CALL_TIMEOUT_SECONDS = 10
LEADER_TIMEOUT_SECONDS = 60
POLL_INTERVAL_SECONDS = 0.2
RETRYABLE_CODES = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)


class Client:
    """Sends each call to the controllers in turn, until the leader answers it."""

    def __init__(self, addresses: list[str], pki_directory: Path) -> None:
        credentials = grpc.ssl_channel_credentials(*((pki_directory / name).read_bytes() for name in ("ca.crt", "node.key", "node.crt")))
        # A certificate names a role instead of a network address.
        options = [("grpc.ssl_target_name_override", "controller.drainless.internal"), ("grpc.enable_http_proxy", 0)]
        self.stubs = [operator_pb2_grpc.OperatorServiceStub(grpc.secure_channel(address, credentials, options)) for address in addresses]

    def call_leader(self, method: str, request: Any) -> Any:
        """Repeats request after a failover, which its request_id makes safe."""
        deadline = time.monotonic() + LEADER_TIMEOUT_SECONDS
        while True:
            try:
                return getattr(self.stubs[0], method)(request, timeout=CALL_TIMEOUT_SECONDS)
            except grpc.RpcError as error:
                if error.code() not in RETRYABLE_CODES or time.monotonic() > deadline:
                    raise
            self.stubs.append(self.stubs.pop(0))
            time.sleep(POLL_INTERVAL_SECONDS)


def create_request_id() -> int:
    return secrets.randbits(64) | 1


def patch_safe_hosts(client: Client, wave_id: int, command: str) -> None:
    claim_id = create_request_id()
    claim = client.call_leader("ClaimWaveHosts", wave_pb2.ClaimWaveHostsRequest(request_id=claim_id, id=wave_id, max_count=1))
    for name in claim.names:
        exit_code = subprocess.run([command, name], check=False).returncode
        failure = f"{command} exited with {exit_code}" if exit_code else ""
        request = wave_pb2.AcknowledgePatchRequest(request_id=create_request_id(), id=wave_id, names=[name], claim_id=claim_id, failure=failure)
        client.call_leader("AcknowledgePatch", request)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--controllers", required=True, help="HOST:PORT,... of the controllers")
    parser.add_argument("--pki-directory", required=True, type=Path, help="the operator's credentials")
    parser.add_argument("--command", required=True, help="a program that patches the host named by its argument, without a reboot")
    parser.add_argument("--health-period", type=float, default=0, help="seconds for which a patched host is observed (default: the controller's)")
    parser.add_argument("hosts", nargs="+")
    arguments = parser.parse_args()

    client = Client(arguments.controllers.split(","), arguments.pki_directory)
    policy = wave_pb2.WavePolicy(skips_reboot=True, needs_acknowledgement=True, health_period_ns=int(arguments.health_period * 1e9))
    wave = client.call_leader("StartWave", wave_pb2.StartWaveRequest(request_id=create_request_id(), names=arguments.hosts, policy=policy))
    while wave.state in (wave_pb2.WAVE_STATE_RUNNING, wave_pb2.WAVE_STATE_PAUSED):
        patch_safe_hosts(client, wave.id, arguments.command)
        wave = client.call_leader("GetWave", wave_pb2.GetWaveRequest(id=wave.id, timeout_ns=int(POLL_INTERVAL_SECONDS * 1e9)))
    print(f"{wave_pb2.WaveState.Name(wave.state)}: {wave.done_count} of {wave.drain.host_count} hosts done, {wave.lost_vm_count} VMs lost. {wave.reason}")
    return int(wave.done_count < wave.drain.host_count or wave.lost_vm_count > 0)


if __name__ == "__main__":
    sys.exit(main())
