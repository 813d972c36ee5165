"""Store nodes lose, damage and regain their data under load, and an operator recovers the disk."""

import re
import shutil
import time
from contextlib import ExitStack
from signal import SIGCONT, SIGKILL, SIGSTOP

from cluster import AuditError, wait_until
from session import CONTROLLERS, DISK_BLOCK_COUNT, Session

VM = "alpha"
DISK = "alpha-0"
PAGE_BYTES = 4096


class StorageSession(Session):
    """Every survivor has every acknowledged write, so the history must be valid across each recovery."""

    store_count = 5

    def run_steps(self) -> None:
        self.start_cluster()
        self.create_vm(VM, f"--disk-size {DISK_BLOCK_COUNT * 4}KiB")
        steps = [
            self.restore_data_directories,
            self.recover_after_two_wipes,
            self.recover_without_frozen_members,
            self.wipe_member_during_removal,
            self.damage_logs,
        ]
        self.random.shuffle(steps)
        self.run_and_check_steps(*steps)

    def wait_for_members(self) -> list[str]:
        """Returns the disk's store nodes in random order, once all three have its data."""
        self.wait_for_completions(VM)
        self.wait_for_replicas()
        return self.random.sample(self.cluster.get_disk(DISK)["stores"], 3)

    def wait_for_new_incarnation(self, store: str, previous: str) -> None:
        wait_until(f"{store} has a new incarnation", lambda: self.cluster.get_store(store)["incarnation"] != previous)

    def require_reported_stall(self) -> None:
        wait_until(f"{DISK} is reported as waiting", lambda: self.cluster.get_disk(DISK)["waiting_segment_count"])
        wait_until(f"{VM} is reported as stalled", lambda: self.cluster.get_vm(VM)["state"] == "stalled")
        completed_count = self.get_completed_count(VM)
        time.sleep(0.5)
        self.findings.require(self.get_completed_count(VM) == completed_count, "wrong_answer", "progress without a quorum")

    def restore_data_directories(self) -> None:
        """Two members run on empty directories, as without their mounts, until their data returns."""
        members = self.wait_for_members()[:2]
        with ExitStack() as restarts:
            for store in members:
                data_directory = restarts.enter_context(self.cluster.restart_store(store))
                data_directory.rename(data_directory.with_suffix(".unmounted"))
        self.require_reported_stall()
        with ExitStack() as restarts:
            for store in members:
                data_directory = restarts.enter_context(self.cluster.restart_store(store))
                shutil.rmtree(data_directory)
                data_directory.with_suffix(".unmounted").rename(data_directory)
        self.wait_for_completions(VM)

    def freeze_member(self, store: str) -> None:
        """Afterwards the other two members have every acknowledged write."""
        self.cluster.signal_node(store, SIGSTOP)
        self.wait_for_completions(VM, 500)

    def recover_after_two_wipes(self) -> None:
        _, frozen, other = self.wait_for_members()
        self.freeze_member(frozen)
        self.cluster.wipe_store(other)
        self.cluster.wipe_store(frozen)
        self.recover_disk()

    def recover_without_frozen_members(self) -> None:
        """The two members that the recovery gave up return, as a quorum of the older generation."""
        _, *frozen = self.wait_for_members()
        self.freeze_member(frozen[0])
        self.cluster.signal_node(frozen[1], SIGSTOP)
        wait_until("both are disconnected", lambda: all(self.cluster.get_store(name)["state"] != "connected" for name in frozen))
        self.recover_disk()
        for store in frozen:
            self.cluster.signal_node(store, SIGCONT)

    def recover_disk(self) -> None:
        self.require_reported_stall()
        refusal = self.cluster.try_command(f"disk recover {DISK}")
        self.findings.require("in use" in refusal.stderr, "wrong_answer", f"recovery under a running VM: {refusal.stderr}")
        self.permit_loss(VM)
        self.run_command(f"vm stop {VM} --force")
        plan = self.cluster.try_command(f"disk recover {DISK}")
        confirmation = re.search(r"--confirm [0-9a-f]+", plan.stderr)
        if plan.returncode != 1 or confirmation is None:
            raise AuditError(f"the recovery plan exited with code {plan.returncode}, expected 1 and a code: {plan.stderr}")
        self.run_command(f"disk recover {DISK} {confirmation[0]}")
        self.cluster.signal_node(self.random.choice(CONTROLLERS), SIGKILL)
        self.run_command(f"vm start {VM}")
        self.wait_for_completions(VM)

    def wipe_member_during_removal(self) -> None:
        removed, wiped, _ = self.wait_for_members()
        incarnation = self.cluster.get_store(wiped)["incarnation"]
        self.start_migration(VM, "")
        self.run_command(f"store remove {removed} --no-wait")
        self.cluster.wipe_store(wiped)
        self.wait_for_new_incarnation(wiped, incarnation)
        self.wait_for_replicas()
        self.run_command(f"store remove {removed}")
        self.findings.require(removed not in self.cluster.get_disk(DISK)["stores"], "wrong_answer", f"{removed} is a member")
        self.cluster.wipe_store(removed)
        self.wait_for_migrations()
        self.run_command(f"store add {removed}")

    def damage_logs(self) -> None:
        """Zeroes a run of pages in each member's log in turn. Parity restores only the shortest."""
        for store, page_count in zip(self.wait_for_members(), (1, 8, 256), strict=True):
            with self.cluster.restart_store(store) as data_directory:
                for path in data_directory.rglob("*.log"):
                    with path.open("r+b") as file:
                        if used_page_count := len(file.read().rstrip(b"\0")) // PAGE_BYTES:
                            first_page = self.random.randrange(used_page_count)
                            file.seek(first_page * PAGE_BYTES)
                            file.write(bytes(min(page_count, used_page_count - first_page) * PAGE_BYTES))
            self.wait_for_members()
