"""Unsynchronized workers that inject faults while others operate the disks. The seed fixes their choices, not the timing."""

import re
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP
from typing import Any

from cluster import AuditError, Cluster, wait_until
from daemons import DaemonCluster, Process
from session import CONTROLLERS, HOSTS, Session

# The faults outlast the minimum only until each required operation has succeeded, which takes longer on a busy machine.
MIN_DURATION_S, MAX_DURATION_S = 75, 300
ADDED_STORE_COUNT = 2
LOSS_RULES = "table inet audit {{ chain input {{ type filter hook input priority 0; numgen random mod 100 < {} drop; }}; }}"
ABANDON_PROBLEM = re.compile(r"(?P<restarted>store-\d+) has restarted and waits for (?P<lost>store-\d+),")

# A worker repeats its action, with exponential intervals of this mean in seconds.
Worker = tuple[Callable[[Random], object], float]


class NemesisSession(Session):
    """Has the faults, the migrations and the rebalance. A subclass adds guests and their disks' operations."""

    cluster: DaemonCluster

    def __init__(self, binary: Path, directory: Path, seed: int) -> None:
        super().__init__(binary, directory, seed)
        self.event_counts: Counter[str] = Counter()
        self.added_stores = [f"store-{self.store_count + index}" for index in range(ADDED_STORE_COUNT)]
        self.rebuilt_wipe_count = 0
        self.wiped_stores: set[str] = set()
        self.killed_nodes: set[str] = set()
        self.initial_disks: list[str] = []
        self.disk_sizes: dict[str, int] = {}

    def create_cluster(self, binary: Path, directory: Path) -> Cluster:
        return DaemonCluster(binary, directory)

    def run_nemesis(self, workers: list[Worker], required_events: list[str]) -> None:
        """Returns once every fault is undone, every migration has ended and every segment has three voters."""
        self.disk_sizes = {disk["name"]: disk["size_bytes"] for disk in self.run_command("disk list")}
        self.initial_disks = list(self.disk_sizes)
        for index in range(ADDED_STORE_COUNT):
            self.cluster.add_store(self.store_count + index)
        self.stores += self.added_stores
        wait_until("a rebalance has begun", self.has_rebalance_begun)
        workers = workers + [
            (self.migrate_vm, 1),
            (self.migrate_vm, 3),
            (self.replace_agent, 3),
            (self.drop_packets, 6),
            (self.limit_disk, 3),
            (self.wipe_store, 15),
            (lambda _: self.inspect_disks(), 1),
            (lambda random: self.interrupt_node(random, HOSTS), 5),
            (lambda random: self.interrupt_node(random, self.stores), 8),
            (lambda random: self.interrupt_node(random, CONTROLLERS), 10),
        ]
        required_events = ["migration", "replacement", *required_events]
        has_ended = threading.Event()
        with ThreadPoolExecutor(len(workers)) as pool:
            results = [pool.submit(_repeat_action, worker, Random(self.random.random()), has_ended) for worker in workers]
            for elapsed_s in range(MAX_DURATION_S):
                is_complete = elapsed_s >= MIN_DURATION_S and all(self.event_counts[event] for event in required_events)
                if is_complete or wait(results, timeout=1, return_when=FIRST_EXCEPTION).done:
                    break
            has_ended.set()
        for result in results:
            result.result()
        wait_until("no segment is degraded", self.inspect_disks)
        self.wait_for_replicas()
        self.event_counts["rebalanced replica"] = self.count_rebalanced_replicas()
        for event in ["rebalanced replica", *required_events]:
            self.findings.require(self.event_counts[event], "incomplete_history", f"no {event} has succeeded")
        for description in self.cluster.unexpected_exits:
            self.findings.add("crash", description)
        for name, size in self.disk_sizes.items():
            actual_size = self.cluster.get_disk(name)["size_bytes"]
            self.findings.require(actual_size == size, "wrong_answer", f"{name} has {actual_size} bytes, expected {size}")
        self.findings.notes.append(", ".join(f"{event}: {count}" for event, count in sorted(self.event_counts.items())))

    def retry_command(self, command: str) -> Any:
        """For a command that a fault may fail, and that must succeed when repeated."""
        outputs = []

        def try_once() -> bool:
            try:
                outputs.append(self.run_command(command))
            except AuditError as error:
                if isinstance(error.__cause__, subprocess.TimeoutExpired):
                    raise
                self.event_counts["repeated command"] += 1
                time.sleep(0.5)
            return bool(outputs)

        wait_until(f"`drainless {command}` has succeeded", try_once)
        return outputs[0]

    def has_rebalance_begun(self) -> bool:
        stores = self.run_command("store list")
        return any(store["segment_count"] for store in stores if store["name"] in self.added_stores)

    def count_rebalanced_replicas(self) -> int:
        """No node is removed or dead, so only a rebalance moves a replica to an added node."""
        return sum(store in self.added_stores for name in self.initial_disks for store in self.cluster.get_disk(name)["stores"])

    @contextmanager
    def lock_node(self, random: Random, nodes: list[str]) -> Iterator[str]:
        node = random.choice(nodes)
        with self.cluster.daemons[node].fault_lock:
            yield node

    def interrupt_node(self, random: Random, nodes: list[str]) -> None:
        with self.lock_node(random, nodes) as node:
            if random.random() < 0.6:
                self.killed_nodes.add(node)
                self.cluster.signal_node(node, SIGKILL)
                time.sleep(0.5)
            else:
                self.cluster.signal_node(node, SIGSTOP)
                time.sleep(random.uniform(0.1, 3))
                self.cluster.signal_node(node, SIGCONT)
        self.event_counts["kill or freeze"] += 1

    def wipe_store(self, random: Random) -> None:
        """Two lost replicas may lose data, so it does nothing until the previous wipe's rebuild has ended."""
        if self.rebuilt_wipe_count < self.event_counts["wipe"]:
            return
        with self.lock_node(random, self.stores) as store:
            incarnation = self.cluster.get_store(store)["incarnation"]
            self.wiped_stores.add(store)
            self.cluster.wipe_store(store)
            wait_until(f"{store} has a new incarnation", lambda: self.cluster.get_store(store)["incarnation"] != incarnation)
        self.event_counts["wipe"] += 1

    def may_lack_user_state(self, vm_name: str) -> bool:
        """Whether the last user of a disk of vm_name, which is empty for a copy, may have left no positions. Any other wait must end by itself."""
        return not vm_name

    def inspect_disks(self) -> bool:
        """Follows the runbook for a restarted voter that waits for a wiped one. Returns whether no segment is degraded."""
        wipe_count, disks = self.event_counts["wipe"], self.retry_command("disk list")
        for disk in disks:
            match = ABANDON_PROBLEM.search(disk["problem"])
            if match and f"{match['lost']} has lost its replica" in disk["problem"] and self.may_lack_user_state(disk["vm_name"]):
                has_both_faults = match["lost"] in self.wiped_stores and match["restarted"] in self.killed_nodes | self.wiped_stores
                self.findings.require(has_both_faults, "wrong_answer", f"{disk['name']} names faults that did not occur: {disk['problem']}")
                self.retry_command(f"store abandon {match['lost']}")
                self.event_counts["store abandon"] += 1
        is_healthy = not any(disk["degraded_segment_count"] for disk in disks)
        if is_healthy:
            self.rebuilt_wipe_count = wipe_count
        return is_healthy

    def replace_agent(self, random: Random) -> None:
        def kill_agent(old: Process, new: Process) -> None:
            if random.random() < 0.3:
                time.sleep(random.uniform(0, 0.3))
                random.choice([old, new]).kill()

        with self.lock_node(random, HOSTS) as host:
            self.event_counts["replacement" if self.cluster.replace_agent(host, kill_agent) else "failed replacement"] += 1

    def drop_packets(self, random: Random) -> None:
        """Drops on input, so a sender learns of a loss only through TCP."""
        subprocess.run(["nft", LOSS_RULES.format(random.choice([1, 3, 10]))], check=True)
        time.sleep(random.uniform(0.5, 4))
        subprocess.run(["nft", "delete table inet audit"], check=True)
        self.event_counts["packet loss"] += 1

    def migrate_vm(self, random: Random) -> None:
        name, max_pause = random.choice(self.vm_names), random.choice(["80ms", "5s"])
        command = f"vm migrate {name} --attempts 1 --timeout 20s --max-pause {max_pause}"
        self.event_counts["migration" if self.cluster.try_command(command).returncode == 0 else "failed migration"] += 1

    def limit_disk(self, random: Random) -> None:
        name, iops = random.choice(self.initial_disks), random.choice([0, 100, 400])
        self.retry_command(f"disk update {name} --max-iops {iops}")
        actual_iops = self.cluster.get_disk(name)["max_iops"]
        self.findings.require(actual_iops == iops, "wrong_answer", f"{name} has max_iops {actual_iops}, expected {iops}")
        self.event_counts["limit"] += 1

    def grow_disk(self, name: str, added_bytes: int) -> None:
        size = self.disk_sizes[name] + added_bytes
        self.retry_command(f"disk resize {name} --size {size}")
        self.disk_sizes[name] = size
        self.event_counts["growth"] += 1

    def try_snapshot(self, name: str, vm_name: str) -> bool:
        is_created = self.cluster.try_command(f"snapshot create {name} --vm {vm_name}").returncode == 0
        self.event_counts["snapshot" if is_created else "failed snapshot"] += 1
        return is_created


def _repeat_action(worker: Worker, random: Random, has_ended: threading.Event) -> None:
    action, mean_interval_s = worker
    while not has_ended.wait(random.expovariate(1 / mean_interval_s)):
        # An action's draws depend on the cluster's answers, so they must not shift the schedule.
        action(Random(random.random()))
