"""Operates a `drainless cluster up` cluster through its CLI, and fails its processes with signals."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from records import JsonObject

TIMEOUT_S = 60
POLL_INTERVAL_S = 0.05


class AuditError(Exception):
    """A command failed or a condition did not come true, so the session cannot continue."""


def wait_until(description: str, condition: Callable[[], object], timeout_s: int = TIMEOUT_S) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise AuditError(f"timed out after {timeout_s} s waiting until {description}")
        time.sleep(POLL_INTERVAL_S)


def _read_arguments(pid: int) -> list[str]:
    try:
        return Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
    except OSError:
        return []


def _is_stopped(pid: int) -> bool:
    return all(path.read_text().rpartition(")")[2].split()[0] == "T" for path in Path(f"/proc/{pid}/task").glob("*/stat"))


class Cluster:
    """A cluster whose files are all under `directory`. Every command is logged there."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.history_directory = directory / "history"
        self.confirmation_count = 0
        self.connection_flags = [f"--cluster-directory={directory / 'cluster'}"]

    def start_nodes(self, host_count: int, store_count: int, controller_count: int) -> None:
        counts = f"--hosts {host_count} --stores {store_count} --controllers {controller_count}"
        self.run_command(f"cluster up {counts} --storage-latency 30ms --history history")

    def stop_nodes(self) -> None:
        self.try_command("cluster down")

    def try_command(self, command: str) -> subprocess.CompletedProcess[str]:
        arguments: list[str | Path] = [self.binary, *command.split(), "--output", "json", *self.connection_flags]
        with (self.directory / "output.txt").open("a") as log:
            print(f"{time.time():.3f} drainless {command}", file=log, flush=True)
            try:
                result = subprocess.run(
                    arguments, cwd=self.directory, capture_output=True, text=True, timeout=TIMEOUT_S, check=False
                )
            except subprocess.TimeoutExpired as error:
                raise AuditError(f"`drainless {command}` did not return within {TIMEOUT_S} s: {error.stderr!r}") from error
            if result.stderr or result.returncode != 0:
                print(f"{time.time():.3f} code {result.returncode} from drainless {command}: {result.stderr.rstrip()}", file=log)
        return result

    def run_command(self, command: str) -> Any:
        result = self.try_command(command)
        if result.returncode != 0 and "drainless cluster reconcile" in result.stderr and self.confirm_records():
            result = self.try_command(command)
        if result.returncode != 0:
            raise AuditError(f"`drainless {command}` exited with code {result.returncode}: {result.stderr}")
        return json.loads(result.stdout or "null")

    def confirm_records(self) -> bool:
        """Acts as the operator whom the leader asks for a confirmation. Returns whether it gave one."""
        code = self.run_command("cluster reconcile")["confirmation_code"]
        if code:
            self.run_command(f"cluster reconcile --confirm {code}")
            self.confirmation_count += 1
        return bool(code)

    def get_vm(self, name: str) -> JsonObject:
        return next(vm for vm in self.run_command(f"vm list --prefix {name}") if vm["spec"]["name"] == name)

    def get_host(self, name: str) -> JsonObject:
        host: JsonObject = self.run_command(f"host list --prefix {name}")[0]
        return host

    def get_store(self, name: str) -> JsonObject:
        store: JsonObject = self.run_command(f"store list --prefix {name}")[0]
        return store

    def get_disk(self, name: str) -> JsonObject:
        disk: JsonObject = self.run_command(f"disk list --prefix {name}")[0]
        return disk

    def get_pid(self, node: str) -> int:
        """Waits until the supervisor has published a live process of `node`."""
        pid = 0

        def read_pid() -> bool:
            nonlocal pid
            state = json.loads((self.directory / "cluster" / "cluster.json").read_text())
            pid = next(item["pid"] for item in state["nodes"] if item["name"] == node)
            return any(argument.endswith(f"{self.directory}/cluster/pki/{node}") for argument in _read_arguments(pid))

        wait_until(f"{node} has a process", read_pid)
        return pid

    def signal_node(self, node: str, signal_number: signal.Signals) -> None:
        os.kill(self.get_pid(node), signal_number)

    def _get_runtime_directory(self, host: str) -> str:
        flag = "--runtime-directory="
        return next(item for item in _read_arguments(self.get_pid(host)) if item.startswith(flag)).removeprefix(flag)

    def list_guests(self, host: str) -> dict[int, str]:
        """Returns the VM name of each guest process of `host`, by process id."""
        prefix = self._get_runtime_directory(host) + "/copies/"
        processes = {int(name): _read_arguments(int(name)) for name in os.listdir("/proc") if name.isdigit()}
        return {pid: arguments[1] for pid, arguments in processes.items() if arguments[2:] and arguments[2].startswith(prefix)}

    def cut_power(self, host: str) -> list[str]:
        """Ends the guests, whose names it returns, and the runtime directory. The agent stays stopped until `restore_power`."""
        self.signal_node(host, signal.SIGSTOP)
        guests = self.list_guests(host)
        for pid in guests:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        shutil.rmtree(self._get_runtime_directory(host))
        return list(guests.values())

    def restore_power(self, host: str) -> None:
        """Lets the supervisor start a new agent, which has a new boot id."""
        boot_id = self.get_host(host)["boot_id"]
        self.signal_node(host, signal.SIGKILL)
        wait_until(f"{host} has booted", lambda: self.get_host(host)["boot_id"] != boot_id)

    def kill_launchers(self, host: str) -> None:
        """Ends the parents of the guests of `host`, which would show the controllers that those still run."""
        for pid in self.list_guests(host):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                parent_pid = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
                if _read_arguments(parent_pid)[:1] == ["drainless-launcher"]:
                    os.kill(parent_pid, signal.SIGKILL)

    @contextlib.contextmanager
    def kill_agents(self, hosts: list[str]) -> Iterator[None]:
        """Keeps the supervisor from starting new agents until the end of the block. The guests keep running."""
        supervisor_pid = json.loads((self.directory / "cluster" / "cluster.json").read_text())["supervisor_pid"]
        os.kill(supervisor_pid, signal.SIGSTOP)
        try:
            wait_until("every thread of the supervisor has stopped", lambda: _is_stopped(supervisor_pid))
            for host in hosts:
                self.signal_node(host, signal.SIGKILL)
            yield
        finally:
            os.kill(supervisor_pid, signal.SIGCONT)

    @contextlib.contextmanager
    def restart_store(self, store: str) -> Iterator[Path]:
        """Yields the data directory while the node is stopped, then lets the supervisor start a new process."""
        pid = self.get_pid(store)
        os.kill(pid, signal.SIGSTOP)
        wait_until(f"every thread of {store} has stopped", lambda: _is_stopped(pid))
        yield self.directory / "cluster" / "data" / store
        os.kill(pid, signal.SIGKILL)
        wait_until(f"{store} has a new process", lambda: self.get_pid(store) != pid)

    def wipe_store(self, store: str) -> None:
        with self.restart_store(store) as data_directory:
            shutil.rmtree(data_directory)
