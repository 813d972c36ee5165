"""Linux guests on QEMU under the nemesis: hot-plug, growth and snapshots. It needs `make real-guest`."""

import itertools
import re
import struct
import subprocess
from pathlib import Path
from random import Random

from cluster import wait_until
from nemesis import NemesisSession
from snapshots import BLOCK_BYTES

TOOL_DIRECTORY = Path(__file__).resolve().parent
GUEST_DIRECTORY = TOOL_DIRECTORY.parents[1] / "bin" / "qemu-guest"
QEMU_DIRECTORY = TOOL_DIRECTORY.parents[1] / "bin" / "qemu" / "11.1"
GUEST_FLAGS = "--vmm qemu --accelerator tcg --kernel vmlinuz --initrd initrd --memory 160MiB --vcpus 2 --queues 2"
PLUGGED_DISK = "plugged"
# The layout of test/qemu/guest/verifier.c.
THREAD_COUNT, BLOCKS_PER_THREAD = 8, 4


def find_snapshot_error(image: bytes, completed_pass: int) -> str:
    """In each pass every thread overwrites its oldest block, and a barrier ends the pass."""
    passes = []
    for block in range(THREAD_COUNT * BLOCKS_PER_THREAD):
        words = struct.unpack_from(f"<{BLOCK_BYTES // 8}Q", image, block * BLOCK_BYTES)
        passes.append(words[0] >> 32)
        if any(word != passes[-1] << 32 | block << 16 | index for index, word in enumerate(words)):
            return f"block {block} is corrupt"
    threads = [sorted(passes[index : index + BLOCKS_PER_THREAD]) for index in range(0, len(passes), BLOCKS_PER_THREAD)]
    latest = [thread[-1] for thread in threads]
    has_gap = any(thread != list(range(thread[0], thread[0] + BLOCKS_PER_THREAD)) for thread in threads)
    if has_gap or max(latest) > min(latest) + 1:
        return f"no instant has the passes {threads}"
    return f"it has pass {min(latest)}, expected at least {completed_pass}" if min(latest) < completed_pass else ""


class LinuxSession(NemesisSession):
    """The guests print what they read and write (linux_init), and the session checks their consoles."""

    def __init__(self, binary: Path, directory: Path, seed: int) -> None:
        super().__init__(binary, directory, seed)
        self.name_indexes = itertools.count()
        self.saved_counter = 0

    def run_steps(self) -> None:
        self.cluster.host_flags = [
            "--allow-unsafe-vmms",
            f"--image-directory={self.build_images()}",
            f"--qemu-binary={QEMU_DIRECTORY / 'qemu-system-x86_64'}",
            f"--vmm-path={QEMU_DIRECTORY}",
        ]
        self.start_cluster()
        # The second guest's disk and the hot-plugged one are striped.
        for name, size in (("small", "16MiB"), ("large", "4GiB")):
            self.run_command(f"vm create {name} {GUEST_FLAGS} --disk-size {size}")
            self.vm_names.append(name)
        self.run_command(f"disk create {PLUGGED_DISK} --size 2GiB")
        self.wait_for_passes()
        self.run_nemesis(
            [(self.plug_disk, 0.5), (self.grow_first_disk, 4), (self.check_snapshot, 3)], ["hot-plug", "growth", "snapshot"]
        )
        self.wait_for_migrations()
        self.wait_for_passes()
        for name in self.vm_names:
            self.require_no_failure(name)

    def check_records(self) -> None:
        """Real guests record no history."""

    def build_images(self) -> Path:
        """The kernel unpacks concatenated archives in order, so the second one replaces /init."""
        directory = self.cluster.directory / "images"
        directory.mkdir()
        (directory / "init").write_bytes((TOOL_DIRECTORY / "linux_init").read_bytes())
        (directory / "init").chmod(0o755)
        archive = subprocess.check_output(["cpio", "--quiet", "--create", "--format=newc"], input=b"init", cwd=directory)
        (directory / "initrd").write_bytes((GUEST_DIRECTORY / "initrd").read_bytes() + archive)
        (directory / "vmlinuz").write_bytes((GUEST_DIRECTORY / "vmlinuz").read_bytes())
        return directory

    def require_no_failure(self, name: str) -> str:
        """Returns the console."""
        console: str = self.retry_command(f"vm console {name}")["text"]
        (self.cluster.directory / f"{name}.console").write_text(console)
        for line in re.findall(r"(?:workload failed|BUG:|Oops|Kernel panic).*", console):
            self.findings.add("guest_failure", f"{name}: {line}")
        return console

    def read_results(self, name: str, kind: str) -> list[list[int]]:
        """Returns the numbers of each console line of that kind."""
        lines = re.findall(rf"\b{kind}((?: \d+)*) \.", self.require_no_failure(name))
        return [[int(number) for number in line.split()] for line in lines]

    def get_last_result(self, name: str, kind: str) -> list[int]:
        return [[0, 0], *self.read_results(name, kind)][-1]

    def wait_for_passes(self) -> None:
        expected = {name: self.get_last_result(name, "pass")[0] + 10 for name in self.vm_names}
        wait_until(
            "each guest has verified 10 more passes",
            lambda: all(self.get_last_result(name, "pass")[0] >= count for name, count in expected.items()),
        )

    def attach_disk(self, name: str) -> None:
        def try_attach() -> bool:
            result = self.cluster.try_command(f"vm attach {name} {PLUGGED_DISK}")
            if "vm migrate" in result.stderr:
                self.cluster.try_command(f"vm migrate {name} --max-pause 5s --timeout 20s")
            return result.returncode == 0

        wait_until(f"{PLUGGED_DISK} is attached to {name}", try_attach)

    def plug_disk(self, random: Random) -> None:
        """A guest must find the previous one's counter, and get no error before the detachment."""
        name = random.choice(self.vm_names)
        read_count, error_count = len(self.read_results(name, "read")), len(self.read_results(name, "error"))
        self.attach_disk(name)
        self.grow_disk(PLUGGED_DISK, random.randint(1, 1 << 18) * BLOCK_BYTES)
        size = self.disk_sizes[PLUGGED_DISK]
        wait_until(f"{name} has written the last of {size} bytes", lambda: self.get_last_result(name, "wrote")[1] == size)
        self.findings.require(len(self.read_results(name, "error")) == error_count, "io_error", f"{name} on {PLUGGED_DISK}")
        self.retry_command(f"vm detach {name} {PLUGGED_DISK}")
        wait_until(f"{name} has one disk", lambda: self.get_last_result(name, "size")[1] == 1)
        counters = [counter for (counter,) in self.read_results(name, "read")[read_count:]]
        # The write that the previous detachment interrupted may have taken effect.
        is_valid = counters[0] - self.saved_counter in (0, 1) and counters == list(range(counters[0], counters[-1] + 1))
        self.findings.require(is_valid, "stale_read", f"{name} read {counters} after a write of {self.saved_counter}")
        self.saved_counter = self.get_last_result(name, "wrote")[0]
        self.event_counts["hot-plug"] += 1

    def grow_first_disk(self, random: Random) -> None:
        name = random.choice(self.vm_names)
        self.grow_disk(f"{name}-0", random.randint(1, 1 << 12) * BLOCK_BYTES)
        size = self.disk_sizes[f"{name}-0"]
        wait_until(f"{name} sees {size} bytes", lambda: self.get_last_result(name, "size")[0] == size)

    def check_snapshot(self, random: Random) -> None:
        name, snapshot = random.choice(self.vm_names), f"snapshot{next(self.name_indexes)}"
        completed_pass = self.get_last_result(name, "pass")[0]
        if not self.try_snapshot(snapshot, name):
            return
        self.retry_command(f"disk export {name}-0 {snapshot}.raw --snapshot {snapshot} --overwrite")
        with (self.cluster.directory / f"{snapshot}.raw").open("rb") as image:
            error = find_snapshot_error(image.read(THREAD_COUNT * BLOCKS_PER_THREAD * BLOCK_BYTES), completed_pass)
        self.findings.require(not error, "wrong_snapshot", f"{snapshot} of {name}: {error}")
        self.retry_command(f"snapshot delete {snapshot}")
