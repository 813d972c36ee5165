"""Exports of a sparse, striped disk with paged indexes, while replicas are outdated, frozen or rebuilding."""

import filecmp
import time
from contextlib import ExitStack
from signal import SIGCONT, SIGSTOP

from cluster import AuditError, wait_until
from images import read_export
from session import Session

VM = "alpha"
DISK = "alpha-0"
# The last stripe unit is partial.
DISK_BYTES = 1022 * 2**20
IMAGE = "export.raw"


class ExportSession(Session):
    """Each export enters the register check as a read, so it must have every acknowledged write."""

    def run_steps(self) -> None:
        self.start_cluster("--storage-latency 30ms --index-cache-size 64KiB")
        self.create_vm(VM, f"--disk-size {DISK_BYTES}B")
        self.findings.require(self.cluster.get_disk(DISK)["segment_count"] > 1, "incomplete_history", f"{DISK} has one segment")
        steps = [self.export_with_outdated_replica, self.export_during_rebuild, self.export_after_store_restarts]
        for step in self.random.sample(steps, len(steps)):
            self.wait_for_replicas()
            step()
            self.run_command(f"vm start {VM}")
            self.start_migration(VM, "")
            self.wait_for_migrations()
        self.run_command(f"vm stop {VM}")
        self.export_disk()
        self.require_identical_copy()

    def run_export(self, disk: str, file_name: str) -> None:
        """Repeats only an export that was refused because the restarting store nodes did not listen yet."""

        def try_export() -> bool:
            result = self.cluster.try_command(f"disk export {disk} {file_name} --overwrite")
            if result.returncode != 0 and "store quorum is unreachable: no link" not in result.stderr:
                raise AuditError(f"the export of {disk} exited with code {result.returncode}: {result.stderr}")
            return result.returncode == 0

        wait_until(f"{disk} is exported", try_export)

    def export_disk(self) -> None:
        path, start_ns = self.cluster.directory / IMAGE, time.monotonic_ns()
        self.run_export(DISK, IMAGE)
        end_ns = time.monotonic_ns()
        self.findings.require(path.stat().st_size == DISK_BYTES, "wrong_answer", f"the image has {path.stat().st_size} bytes")
        self.exports.append(read_export(path, self.cluster.get_disk(DISK)["id"], start_ns, end_ns))

    def power_off_under_load(self) -> None:
        self.wait_for_completions(VM, 3000)
        self.permit_loss(VM)
        self.run_command(f"vm stop {VM} --force")

    def export_with_outdated_replica(self) -> None:
        """One of the two reachable replicas has holes where the guest has written."""
        outdated, frozen = self.random.sample(self.cluster.get_disk(DISK)["stores"], 2)
        with self.cluster.restart_store(outdated):
            self.power_off_under_load()
            self.cluster.signal_node(frozen, SIGSTOP)
        self.export_disk()
        self.cluster.signal_node(frozen, SIGCONT)

    def export_during_rebuild(self) -> None:
        self.power_off_under_load()
        self.cluster.wipe_store(self.random.choice(self.cluster.get_disk(DISK)["stores"]))
        self.export_disk()

    def export_after_store_restarts(self) -> None:
        self.power_off_under_load()
        with ExitStack() as restarts:
            for store in self.stores:
                restarts.enter_context(self.cluster.restart_store(store))
        self.export_disk()

    def require_identical_copy(self) -> None:
        self.run_command(f"disk import copy {IMAGE} --raw")
        self.cluster.wipe_store(self.random.choice(self.cluster.get_disk("copy")["stores"]))
        self.run_export("copy", "copy.raw")
        is_equal = filecmp.cmp(self.cluster.directory / IMAGE, self.cluster.directory / "copy.raw", shallow=False)
        self.findings.require(is_equal, "wrong_read", f"the export of an import of {IMAGE} differs from it")
