"""What every operator's session on a loaded cluster has in common."""

import random
from abc import ABC, abstractmethod
from collections.abc import Callable
from pathlib import Path

from checker import CheckedHistory, check_history, read_history
from cluster import AuditError, Cluster, wait_until
from findings import Findings
from guests import Boot, check_boot_ends, check_boot_overlap
from snapshots import BLOCK_BYTES

HOSTS = [f"host-{index}" for index in range(4)]
CONTROLLERS = [f"controller-{index}" for index in range(3)]
WORKLOAD = "--memory 8MiB --queues 2 --queue-depth 16 --iops 0 --read-ratio 0.5 --block-sizes 4KiB=0.6,28KiB=0.4"
DISK_BLOCK_COUNT = 64
NEW_DISKS = f"--disks 2 --disk-size {DISK_BLOCK_COUNT * 4}KiB"
# This session checks safety, so a slow machine must not turn its migrations into rollbacks.
LONG_PAUSE = "--max-pause 30s"


class Session(ABC):
    """Runs the steps, and remembers which boots they were allowed to end."""

    store_count = 4

    def __init__(self, binary: Path, directory: Path, seed: int) -> None:
        self.cluster = self.create_cluster(binary, directory)
        self.run_command = self.cluster.run_command
        self.stores = [f"store-{index}" for index in range(self.store_count)]
        self.random = random.Random(seed)
        self.findings = Findings()
        self.vm_names: list[str] = []
        # Each entry is a VM name and the grant number of the copy that may end without a shutdown.
        self.permitted_losses: set[tuple[str, int]] = set()
        self.wrong_confirmations: set[tuple[str, int]] = set()

    def create_cluster(self, binary: Path, directory: Path) -> Cluster:
        return Cluster(binary, directory)

    @abstractmethod
    def run_steps(self) -> None:
        """Starts the cluster and operates it."""

    def start_cluster(self) -> None:
        self.cluster.start_nodes(len(HOSTS), len(self.stores), len(CONTROLLERS))

    def run_and_check_steps(self, *steps: Callable[[], None]) -> None:
        for step in steps:
            step()
            self.require_one_guest_per_vm(step.__name__)
        self.read_disks_back()

    def create_vm(self, name: str, disks: str) -> None:
        self.run_command(f"vm create {name} --vmm standin {WORKLOAD} {disks}")
        self.vm_names.append(name)
        self.wait_for_completions(name)

    def get_completed_count(self, name: str) -> int:
        return int((self.run_command(f"vm show {name}")["guest"] or {}).get("completed_count", 0))

    def wait_for_completions(self, name: str, count: int = 100) -> None:
        expected_count = self.get_completed_count(name) + count
        wait_until(f"{name} has completed {count} requests", lambda: self.get_completed_count(name) >= expected_count)

    def permit_loss(self, name: str) -> tuple[str, int]:
        copy = (name, self.cluster.get_vm(name)["grant_number"])
        self.permitted_losses.add(copy)
        return copy

    def choose_other_host(self, name: str) -> str:
        current = self.cluster.get_vm(name)["host"]
        return self.random.choice([host for host in HOSTS if host != current])

    def start_migration(self, name: str, flags: str) -> str:
        return str(self.run_command(f"vm migrate {name} --attempts 1 --no-wait {LONG_PAUSE} {flags}")["attempts"][0]["id"])

    def wait_for_migrations(self) -> None:
        wait_until("no migration is open", lambda: not self.run_command("migration list --open"))

    def require_one_guest_per_vm(self, step: str) -> None:
        """Compares the controller's records with the live processes, which also finds leaked ones."""

        def is_consistent() -> bool:
            recorded = [(vm["spec"]["name"], vm["host"]) for vm in self.run_command("vm list --state running")]
            live = [(name, host) for host in HOSTS for name in self.cluster.list_guests(host).values()]
            return sorted(recorded) == sorted(live) and len(live) == len(self.vm_names)

        wait_until(f"each VM has one guest process, on its recorded host, after {step}", is_consistent)

    def wait_for_replicas(self) -> None:
        wait_until(
            "every segment has three voters",
            lambda: all(
                store["state"] in ("connected", "removed") and not store["degraded_segment_count"]
                for store in self.run_command("store list")
            ),
        )

    def read_disks_back(self) -> None:
        for name in self.vm_names:
            self.run_command(f"vm stop {name}")
            self.run_command(f"vm delete {name}")
        disks = self.run_command("disk list")
        attachments = " ".join(f"--attach {disk['name']}" for disk in disks)
        workload = "--memory 16MiB --queues 1 --iops 0 --flush-ratio 0 --read-ratio 1 --access sequential"
        self.run_command(f"vm create reader --vmm standin {workload} {attachments}")
        self.wait_for_completions("reader", 4 * len(disks) * max(disk["size_bytes"] for disk in disks) // BLOCK_BYTES)
        self.run_command("vm stop reader")

    def check_records(self) -> None:
        """Runs after the cluster has stopped."""
        self.check_boots(check_history(read_history(self.cluster.binary, self.cluster.history_directory), self.findings))

    def check_boots(self, checked: CheckedHistory) -> None:
        def select_boots(copies: set[tuple[str, int]]) -> list[Boot]:
            return [boot for boot in checked.boots if (boot.vm_name, boot.last_grant) in copies]

        check_boot_ends(checked.boots, select_boots(self.permitted_losses), self.findings)
        check_boot_overlap(checked.boots, select_boots(self.wrong_confirmations), self.findings)


def run_session(session_type: type[Session], binary: Path, directory: Path, seed: int) -> Findings:
    session = session_type(binary, directory, seed)
    cluster = session.cluster
    try:
        session.run_steps()
    except AuditError as error:
        session.findings.add("failed_step", str(error))
        return session.findings
    finally:
        cluster.stop_nodes()
        session.findings.notes.append(f"{cluster.confirmation_count} confirmations of the controllers' records")
    session.check_records()
    for log in (directory / "cluster" / "logs").iterdir():
        session.findings.require("\npanic: " not in log.read_text(), "crash", f"{log} has a panic")
    return session.findings
