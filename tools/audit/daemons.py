"""A cluster whose daemons the audit starts itself, so that it can choose their flags, add nodes and replace agents."""

import json
import subprocess
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from signal import SIGKILL

from cluster import POLL_INTERVAL_S, Cluster, wait_until

# The cluster has its own network namespace, so its ports are fixed.
BASE_PORTS = {"controller": 7400, "etcd": 7500, "store": 7600, "host": 7700, "fault": 7800}
STORAGE_FAULTS = {
    "storage_latency_ns": 5 * 10**6,
    "storage_tail_probability": 0.02,
    "storage_tail_min_ns": 20 * 10**6,
    "storage_tail_max_ns": 300 * 10**6,
}

Process = subprocess.Popen[bytes]


@dataclass
class Daemon:
    """`fault_lock` is held by the one fault that acts on the node."""

    arguments: list[str]
    process: Process
    fault_lock: threading.Lock = field(default_factory=threading.Lock)
    is_being_replaced: bool = False
    may_fail: bool = False


def format_address(listener: str, index: int) -> str:
    return f"127.0.0.1:{BASE_PORTS[listener] + index}"


class DaemonCluster(Cluster):
    """Restarts a daemon that exits, as systemd does. It needs the namespaces of `call_isolated`, which also end the guests."""

    def __init__(self, binary: Path, directory: Path) -> None:
        super().__init__(binary, directory)
        self.state_directory = directory / "cluster"
        self.host_flags: list[str] = []
        self.daemons: dict[str, Daemon] = {}
        self.unexpected_exits: list[str] = []
        self._controllers_flag = ""
        self._process_lock = threading.Lock()
        self._is_stopped = threading.Event()

    def start_nodes(self, host_count: int, store_count: int, controller_count: int) -> None:
        (self.state_directory / "logs").mkdir(parents=True)
        self.history_directory.mkdir()
        self._run_pki_command("init")
        self._controllers_flag = "--controllers=" + ",".join(format_address("controller", i) for i in range(controller_count))
        self.connection_flags = [self._controllers_flag, self._issue_credentials("operator", "operator")]
        etcd_cluster = ",".join(f"controller-{index}={format_address('etcd', index)}" for index in range(controller_count))
        for index in range(controller_count):
            etcd_flags = f"--etcd-peer-listen={format_address('etcd', index)}", f"--etcd-cluster={etcd_cluster}"
            self._add_daemon("controller", index, "--data-directory", *etcd_flags, "--min-rebalance=64KiB")
        for index in range(store_count):
            self.add_store(index)
        for index in range(host_count):
            self._add_node("host", index, "--runtime-directory", *self.host_flags)
        threading.Thread(target=self._restart_exited_daemons, daemon=True).start()
        wait_until("the controllers answer", lambda: self.try_command("host list").returncode == 0)
        wait_until("every host has connected", lambda: len(self.run_command("host list")) == host_count)
        wait_until("every store node has connected", lambda: len(self.run_command("store list")) == store_count)

    def add_store(self, index: int) -> None:
        """A killed store node loses its unsynced writes. The repair rate makes a move outlast several faults."""
        fault_flags = f"--fault-listen={format_address('fault', index)}", f"--fault-settings={json.dumps(STORAGE_FAULTS)}"
        self._add_node("store", index, "--data-directory", *fault_flags, "--volatile-writes", "--repair-rate=1MiB")

    def stop_nodes(self) -> None:
        self._is_stopped.set()
        with self._process_lock:
            for daemon in self.daemons.values():
                daemon.process.kill()
                daemon.process.wait()

    def get_pid(self, node: str) -> int:
        wait_until(f"{node} has a process", lambda: self.daemons[node].process.poll() is None)
        return self.daemons[node].process.pid

    def replace_agent(self, host: str, inject_fault: Callable[[Process, Process], None]) -> bool:
        """Passes the old and the new process to `inject_fault`. Returns whether the new one has taken over."""
        daemon = self.daemons[host]
        wait_until(f"{host} has a process", lambda: daemon.process.poll() is None)
        daemon.is_being_replaced = True
        old, new = daemon.process, self._start_process(host, [*daemon.arguments, "--replace"])
        inject_fault(old, new)
        wait_until(f"one agent of {host} has exited", lambda: old.poll() is not None or new.poll() is not None)
        # The new agent fails if the old one was killed before it connected.
        daemon.may_fail = old.returncode == -SIGKILL
        daemon.process = new if new.poll() is None else old
        daemon.is_being_replaced = False
        return daemon.process is new and old.returncode == 0

    def _run_pki_command(self, *arguments: str) -> None:
        authority_flag = f"--authority-directory={self.state_directory / 'authority'}"
        subprocess.run([str(self.binary), "pki", *arguments, authority_flag], capture_output=True, check=True)

    def _issue_credentials(self, role: str, name: str) -> str:
        flag = f"--pki-directory={self.state_directory / 'pki' / name}"
        self._run_pki_command("issue", role, name, flag)
        return flag

    def _add_node(self, role: str, index: int, directory_flag: str, *flags: str) -> None:
        node_flags = self._controllers_flag, f"--failure-domain={role}-{index}", f"--history-directory={self.history_directory}"
        self._add_daemon(role, index, directory_flag, *node_flags, *flags)

    def _add_daemon(self, role: str, index: int, directory_flag: str, *flags: str) -> None:
        name = f"{role}-{index}"
        arguments = [str(self.binary), role, "run", self._issue_credentials(role, name), f"--machine-id={name}", *flags]
        arguments += [f"--listen={format_address(role, index)}", f"{directory_flag}={self.state_directory / 'data' / name}"]
        with self._process_lock:
            self.daemons[name] = Daemon(arguments, self._start_process(name, arguments))

    def _start_process(self, name: str, arguments: list[str]) -> Process:
        (self.state_directory / "data" / name).mkdir(mode=0o700, parents=True, exist_ok=True)
        with (self.state_directory / "logs" / f"{name}.log").open("a") as log:
            return subprocess.Popen(arguments, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def _restart_exited_daemons(self) -> None:
        while not self._is_stopped.wait(POLL_INTERVAL_S):
            with self._process_lock:
                for name, daemon in self.daemons.items():
                    if self._is_stopped.is_set() or daemon.is_being_replaced or daemon.process.poll() is None:
                        continue
                    if daemon.process.returncode not in ((0, -SIGKILL, 1) if daemon.may_fail else (0, -SIGKILL)):
                        self.unexpected_exits.append(f"{name} exited with code {daemon.process.returncode}")
                    daemon.process, daemon.may_fail = self._start_process(name, daemon.arguments), False
