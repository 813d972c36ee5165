"""Linux guests on the QEMU in PATH migrate under faults, and report each request on their consoles."""

import json
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from cluster import wait_until
from consoles import BLOCKS_PER_WRITER, MEMORY_PATTERN, WRITE_PATTERN, WRITER_COUNT, check_consoles
from session import CONTROLLERS, HOSTS, LONG_PAUSE, NEW_DISKS, Session

# From 1 GiB on, a guest uses multifd.
MEMORY_SIZES = {"small": "192MiB", "large": "1GiB"}
INIT_SCRIPT = Path(__file__).with_name("guest_init.sh")
KERNEL_PARAMETERS = f"console=ttyS0 quiet mitigations=off no_timer_check tsc=reliable rdinit=/{INIT_SCRIPT.name} memory_mib=16"
DURATION_S = 60


class QemuSession(Session):
    """A stand-in runs beside them, so that the history's checks apply too."""

    # The output of each guest's current boot.
    consoles: dict[str, str]

    def run_steps(self) -> None:
        self.consoles = dict.fromkeys(MEMORY_SIZES, "")
        self.start_cluster(f"--storage-latency 30ms --index-cache-size 64KiB --image-directory {self.build_images()}")
        self.create_vm("standin", f"{NEW_DISKS} --iops 100")
        for name, memory_size in MEMORY_SIZES.items():
            self.run_command(
                f"vm create {name} --vmm qemu --accelerator tcg --vcpus 2 --queues 2 --memory {memory_size} "
                f"--kernel vmlinuz --initrd initrd --kernel-command-line '{KERNEL_PARAMETERS}'"
            )
        self.wait_for_guest_progress()
        self.migrate_under_faults()
        self.wait_for_guest_progress()
        first_consoles = self.power_off_guests()
        for name in MEMORY_SIZES:
            self.run_command(f"vm start {name}")
        self.wait_for_guest_progress()
        for name, console in self.power_off_guests().items():
            self.check_guest(name, [first_consoles[name], console])
        self.run_and_check_steps(self.wait_for_migrations)

    def build_images(self) -> Path:
        """Linux unpacks concatenated archives, so the script's precedes the test guest's initrd."""
        source, directory = self.cluster.binary.with_name("qemu-guest"), self.cluster.directory / "images"
        command = ["cpio", "--create", "--format=newc", "--quiet"]
        archive = subprocess.check_output(command, input=INIT_SCRIPT.name.encode(), cwd=INIT_SCRIPT.parent)
        directory.mkdir()
        (directory / "initrd").write_bytes(archive + (source / "initrd").read_bytes())
        (directory / "vmlinuz").write_bytes((source / "vmlinuz").read_bytes())
        return directory

    def read_consoles(self) -> None:
        """A read fails while the VM's agent is down. The next one returns the last 128 KiB."""
        for name, console in self.consoles.items():
            result = self.cluster.try_command(f"vm console {name} --timeout 2s")
            if result.returncode == 0:
                reply = json.loads(result.stdout)
                new_text = reply["text"][max(0, len(reply["text"]) - reply["end_offset"] + len(console)) :]
                self.consoles[name] += new_text
                with (self.cluster.directory / f"{name}.console").open("a") as file:
                    file.write(new_text)

    def wait_for_guest_progress(self, write_count: int = WRITER_COUNT * BLOCKS_PER_WRITER) -> None:
        """Waits until each guest has made `write_count` writes, and a whole pass over its memory file."""
        self.read_consoles()
        offsets = {name: len(console) for name, console in self.consoles.items()}

        def have_progressed() -> bool:
            self.read_consoles()
            return all(
                len(MEMORY_PATTERN.findall(console, offsets[name])) >= 2
                and len(WRITE_PATTERN.findall(console, offsets[name])) >= write_count
                for name, console in self.consoles.items()
            )

        wait_until("each Linux guest has made progress", have_progressed, timeout_s=120)

    def migrate_under_faults(self) -> None:
        deadline = time.monotonic() + DURATION_S

        def migrate_repeatedly(name: str, generator: random.Random) -> None:
            while time.monotonic() < deadline:
                flags = generator.choice([LONG_PAUSE, "--max-pause 1s", "--max-pause 200ms --bandwidth 64MiB", ""])
                self.cluster.try_command(f"vm migrate {name} --attempts 1 {flags}")

        with ThreadPoolExecutor() as pool:
            loops = [pool.submit(migrate_repeatedly, name, random.Random(self.random.random())) for name in MEMORY_SIZES]
            self.cluster.wipe_store(self.random.choice(self.stores))
            while time.monotonic() < deadline:
                time.sleep(self.random.uniform(0.5, 4))
                self.read_consoles()
                node = self.random.choice(3 * HOSTS + CONTROLLERS + self.stores)
                self.cluster.signal_node(node, SIGSTOP)
                time.sleep(self.random.uniform(0, 0.5))
                self.cluster.signal_node(node, self.random.choice([SIGCONT, SIGKILL, SIGKILL]))
            for loop in loops:
                loop.result()
        self.wait_for_migrations()

    def power_off_guests(self) -> dict[str, str]:
        """Returns their whole consoles. Stopped store nodes keep every writer in one request meanwhile."""
        for store in self.stores:
            self.cluster.signal_node(store, SIGSTOP)
        self.wait_for_guest_progress(write_count=0)
        for name in MEMORY_SIZES:
            self.run_command(f"vm stop {name} --force")
        for store in self.stores:
            self.cluster.signal_node(store, SIGCONT)
        consoles, self.consoles = self.consoles, dict.fromkeys(MEMORY_SIZES, "")
        return consoles

    def check_guest(self, name: str, consoles: list[str]) -> None:
        self.run_command(f"disk export {name}-0 {name}.raw")
        check_consoles(consoles, (self.cluster.directory / f"{name}.raw").read_bytes(), self.findings)
        attempts = self.run_command(f"migration list --vm {name} --limit 0")
        metrics = [(attempt["result"] or {}).get("metrics") or {} for attempt in attempts if attempt["state"] == "completed"]
        self.findings.require(metrics, "incomplete_history", f"no migration of {name} completed")
        self.findings.notes.append(
            f"{name}: {sum(len(WRITE_PATTERN.findall(console)) for console in consoles)} writes, {len(metrics)} of "
            f"{len(attempts)} attempts completed, {sum(bool(item.get('max_throttle')) for item in metrics)} of those throttled"
        )
        self.run_command(f"vm delete {name} --delete-disks")
