"""Snapshots, backups, clones and growth of the stand-ins' disks under the nemesis, with power losses."""

import itertools
import time
from pathlib import Path
from random import Random

from checker import CheckedHistory
from cluster import wait_until
from guests import check_boot_ends, check_boot_overlap
from nemesis import NemesisSession
from session import HOSTS
from snapshots import BLOCK_BYTES, Snapshot, check_snapshots, parse_stamps

VM_COUNT = 3
MAX_KEPT_SNAPSHOT_COUNT = 4


class DiskSession(NemesisSession):
    """A snapshot's first export is checked against the history, and every later copy against that export."""

    def __init__(self, binary: Path, directory: Path, seed: int) -> None:
        super().__init__(binary, directory, seed)
        self.name_indexes = itertools.count()
        self.snapshots: list[Snapshot] = []
        # The disks of each snapshot that is not deleted, oldest first.
        self.kept_snapshots: dict[str, list[str]] = {}
        # Each entry is a VM name and a time at which a host with a copy of it lost power.
        self.power_losses: list[tuple[str, int]] = []
        self.rebooted_vms: set[str] = set()

    def run_steps(self) -> None:
        self.start_cluster()
        for index in range(VM_COUNT):
            self.create_vm(f"vm{index}", "--disks 2 --disk-size 512KiB --access uniform")
        self.run_and_check_steps(self.operate_disks)

    def operate_disks(self) -> None:
        self.run_nemesis(
            [
                (self.operate_snapshots, 0.3),
                (lambda random: self.grow_disk(random.choice(self.initial_disks), random.randint(1, 16) * BLOCK_BYTES), 3),
                (self.reboot_vm, 8),
                (self.cut_host_power, 20),
                (lambda _: self.recover_vms(), 1),
            ],
            ["growth", "snapshot", "clone", "restore"],
        )
        wait_until("every VM runs", self.recover_vms)
        for name, disks in self.kept_snapshots.items():
            for disk in disks:
                self.require_same_image(name, disk, f"{disk} --snapshot {name}")
        for snapshot in self.run_command("snapshot list"):
            self.run_command(f"snapshot delete {snapshot['name']}")
        for disk in self.initial_disks:
            self.run_command(f"disk update {disk} --max-iops 0")

    def may_lack_user_state(self, vm_name: str) -> bool:
        """The end of a guest leaves no positions if its agent or its controller fails just then."""
        return not vm_name or vm_name in self.rebooted_vms or any(name == vm_name for name, _ in self.power_losses)

    def reboot_vm(self, random: Random) -> None:
        name = random.choice(self.vm_names)
        self.rebooted_vms.add(name)
        result = self.cluster.try_command(f"vm reboot {name} --timeout 30s")
        self.event_counts["reboot" if result.returncode == 0 else "failed reboot"] += 1

    def cut_host_power(self, random: Random) -> None:
        with self.lock_node(random, HOSTS) as host:
            names = self.cluster.cut_power(host)
            self.power_losses += [(name, time.monotonic_ns()) for name in names]
            self.cluster.restore_power(host)
        self.event_counts["power loss"] += 1

    def recover_vms(self) -> bool:
        """Follows the runbook. Returns whether every VM runs and no migration is open."""
        migrations, vms = self.retry_command("migration list --open"), self.retry_command("vm list")
        for migration in (migration for migration in migrations if migration["state"] == "unresolvable"):
            self.cluster.try_command(f"migration resolve {migration['id']} --restart --timeout 20s")
        for vm in (vm for vm in vms if vm["state"] in ("lost", "stopped")):
            self.cluster.try_command(f"vm start {vm['spec']['name']} --no-wait")
        return not migrations and all(vm["state"] == "running" for vm in vms)

    def operate_snapshots(self, random: Random) -> None:
        self.create_snapshot(random.choice(self.vm_names))
        if not self.kept_snapshots:
            return
        name = random.choice(list(self.kept_snapshots))
        disk = random.choice(self.kept_snapshots[name])
        self.require_same_image(name, disk, f"{disk} --snapshot {name}")
        random.choice([self.clone_snapshot, self.restore_snapshot])(name, disk)
        if len(self.kept_snapshots) > MAX_KEPT_SNAPSHOT_COUNT:
            name = random.choice(list(self.kept_snapshots))
            self.retry_command(f"snapshot delete {name}")
            del self.kept_snapshots[name]

    def create_snapshot(self, vm_name: str) -> None:
        name, sizes, start_ns = f"snapshot{next(self.name_indexes)}", dict(self.disk_sizes), time.monotonic_ns()
        if not self.try_snapshot(name, vm_name):
            return
        snapshot = Snapshot(name, start_ns, time.monotonic_ns())
        disks = {disk["name"]: disk["id"] for disk in self.retry_command(f"disk list --vm {vm_name}")}
        for disk, disk_id in disks.items():
            image = self.export_image(f"{disk} --snapshot {name}", f"{disk}.{name}.raw")
            snapshot.stamps[disk_id] = parse_stamps(image, disk_id)
            self.findings.require(len(image) >= sizes[disk], "wrong_snapshot", f"{name} has only {len(image)} bytes of {disk}")
        self.snapshots.append(snapshot)
        self.kept_snapshots[name] = list(disks)

    def export_image(self, source: str, file_name: str) -> bytes:
        self.retry_command(f"disk export {source} {file_name} --overwrite")
        return (self.cluster.directory / file_name).read_bytes()

    def require_same_image(self, snapshot_name: str, disk: str, source: str) -> None:
        expected = (self.cluster.directory / f"{disk}.{snapshot_name}.raw").read_bytes()
        file_name = f"copy{next(self.name_indexes)}.raw"
        is_same = self.export_image(source, file_name) == expected
        self.findings.require(is_same, "wrong_snapshot", f"{file_name} of {source} differs from {disk}.{snapshot_name}.raw")

    def clone_snapshot(self, name: str, disk: str) -> None:
        self.retry_command(f"disk clone {disk} copy --snapshot {name}")
        self.require_same_image(name, disk, "copy")
        self.retry_command("disk delete copy")
        self.event_counts["clone"] += 1

    def restore_snapshot(self, name: str, disk: str) -> None:
        """The base is the disk's first export, whose snapshot may be deleted."""
        base = min(self.cluster.directory.glob(f"{disk}.snapshot*.raw"), key=lambda path: path.stat().st_mtime_ns).name
        if base == f"{disk}.{name}.raw":
            return
        self.retry_command(f"disk export {disk} overlay.qcow2 --snapshot {name} --since {base} --overwrite")
        self.retry_command("disk restore copy overlay.qcow2")
        self.require_same_image(name, disk, "copy")
        self.retry_command("disk delete copy")
        self.event_counts["restore"] += 1

    def check_boots(self, checked: CheckedHistory) -> None:
        # A power loss excuses only the VM's latest boot at that time.
        excused = [
            [boot for boot in checked.boots if boot.vm_name == name and boot.start_ns < time_ns][-1]
            for name, time_ns in self.power_losses
        ]
        check_boot_ends(checked.boots, excused, self.findings)
        check_boot_overlap(checked.boots, [], self.findings)
        check_snapshots(self.snapshots, checked.boots, self.findings)
