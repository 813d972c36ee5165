#!/usr/bin/env python3
"""Moves one QEMU guest back and forth on a new local cluster, and prints each attempt's rate, CPU time and pause.

Run it from the root of a checkout, after `make build real-guest`. The first attempt gets cold memory,
and each later one what its predecessor has just freed.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

GIB = 1 << 30
PAGE_BYTES = 4096
# The firmware uses only this much at the start of memory and at the end of the first 2 GiB.
FIRMWARE_BYTES = 32 << 20
BLOCK_BYTES = 16 << 20
PAUSE_PARTS = ("self_stop", "stop", "transfer", "load", "commit")


def run_drainless(*arguments: object, check: bool = True) -> str:
    result = subprocess.run(["drainless", *map(str, arguments)], capture_output=True, text=True, check=False)
    if check and result.returncode != 0:
        raise SystemExit(f"drainless {arguments[:2]} failed: {result.stderr}")
    return result.stdout


def wait_until(condition: Callable[[], object], timeout_seconds: float = 300) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"timeout after {timeout_seconds} s")
        time.sleep(0.05)


def list_processes(*required_texts: str) -> Iterator[Path]:
    """Yields the directory in /proc of each process whose command line has all required_texts."""
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command_line = path.read_text(errors="replace")
        except OSError:
            continue
        if all(text in command_line for text in required_texts):
            yield path.parent


def get_cpu_seconds(process: Path) -> float:
    return sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def is_idle(process: Path) -> bool:
    start_seconds = get_cpu_seconds(process)
    time.sleep(1)
    return get_cpu_seconds(process) - start_seconds < 0.3


def find_memory(qemu: Path) -> Path:
    return next(path for path in (qemu / "fd").iterdir() if "memory-backend-memfd" in os.readlink(path))


def list_fill_offsets(memory_bytes: int) -> list[int]:
    low_bytes = min(memory_bytes, 2 * GIB)
    return [*range(FIRMWARE_BYTES, low_bytes - FIRMWARE_BYTES, BLOCK_BYTES), *range(low_bytes, memory_bytes, BLOCK_BYTES)]


def fill_memory(qemu: Path, memory_bytes: int) -> None:
    with find_memory(qemu).open("r+b", buffering=0) as memory:
        random_bytes = memoryview(os.urandom(2 * BLOCK_BYTES))
        for index, offset in enumerate(list_fill_offsets(memory_bytes)):
            os.pwrite(memory.fileno(), random_bytes[index:index + BLOCK_BYTES], offset)


def compute_checksums(qemu: Path, memory_bytes: int) -> dict[int, int]:
    """Returns the checksum of each filled page, by offset."""
    checksums: dict[int, int] = {}
    with find_memory(qemu).open("rb", buffering=0) as memory:
        for offset in list_fill_offsets(memory_bytes):
            block = memoryview(os.pread(memory.fileno(), BLOCK_BYTES, offset))
            checksums.update((offset + start, zlib.crc32(block[start:start + PAGE_BYTES])) for start in range(0, BLOCK_BYTES, PAGE_BYTES))
    return checksums


def format_attempt(migration: dict[str, Any], memory_gib: float, cpu_seconds: list[float]) -> str:
    metrics = migration["result"].get("metrics") or {}
    if not metrics.get("pause_ns"):
        return f"{migration['state']}: {migration['reason']}"
    seconds = (metrics["pause_start_unix_ns"] + metrics["pause_ns"] - metrics["start_unix_ns"]) / 1e9
    parts = "+".join(f"{metrics.get(part + '_ns', 0) / 1e6:.0f}" for part in PAUSE_PARTS)
    costs = "+".join(f"{part / memory_gib:.2f}" for part in cpu_seconds)
    return (f"{migration['state']}: {memory_gib / seconds:.2f} GiB/s, first round {memory_gib * 1e9 / max(1, metrics.get('first_round_ns', 0)):.2f}, "
            f"CPU-s/GiB {costs}, pause {metrics['pause_ns'] / 1e6:.1f} ms ({parts})")


def measure_attempts(options: argparse.Namespace, cluster_directory: str) -> None:
    memory_bytes = int(options.gib * GIB)
    guest_flags = ["--kernel=vmlinuz", "--initrd=initrd", "--kernel-command-line=console=ttyS0 quiet"] if options.linux else []
    run_drainless("vm", "create", "guest", "--host=host-0", "--vmm=qemu", f"--accelerator={options.accelerator}", f"--memory={memory_bytes}",
                  f"--vcpus={options.vcpus}", f"--disks={options.disks}", f"--queues={options.queues}", "--disk-size=4MiB",
                  *(["--cpu-model=host"] if options.accelerator == "kvm" else []), *guest_flags)
    if options.linux:
        wait_until(lambda: "guest ready" in run_drainless("vm", "console", "guest"))
    agents = [next(list_processes(cluster_directory, "host\0run", f"/host-{index}")) for index in range(2)]
    runtime_directories = [next(flag for flag in (agent / "cmdline").read_text().split("\0") if flag.startswith("--runtime-directory=")).partition("=")[2]
                           for agent in agents]

    def list_qemus(host_index: int) -> list[Path]:
        return list(list_processes("memory-backend", runtime_directories[host_index] + "/copies/"))

    wait_until(lambda: is_idle(list_qemus(0)[0]))
    if options.fill:
        fill_memory(list_qemus(0)[0], memory_bytes)
        expected_checksums = compute_checksums(list_qemus(0)[0], memory_bytes)
    source = 0
    for _ in range(options.count):
        processes = [list_qemus(source)[0], agents[source], agents[1 - source]]
        start_seconds = [get_cpu_seconds(process) for process in processes]
        end_seconds = list(start_seconds)
        command = subprocess.Popen(["drainless", "vm", "migrate", "guest", "--attempts=1", *options.migrate_flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while command.poll() is None:
            time.sleep(0.02)
            try:
                end_seconds = [get_cpu_seconds(process) for process in processes]
            except OSError:
                pass  # The source's QEMU has exited.
        migration = json.loads(run_drainless("migration", "list", "--limit=1", "--output=json"))[0]
        print(format_attempt(migration, options.gib, [end - start for start, end in zip(start_seconds, end_seconds)]), flush=True)
        if migration["state"] == "completed":
            source = 1 - source
        wait_until(lambda: not list_qemus(1 - source))
        time.sleep(options.interval_seconds)
    if options.fill:
        checksums = compute_checksums(list_qemus(source)[0], memory_bytes)
        if changed_offsets := [offset for offset, checksum in checksums.items() if checksum != expected_checksums[offset]]:
            raise SystemExit(f"{len(changed_offsets)} pages of the guest's memory have changed, from offset {changed_offsets[0]:#x} to {changed_offsets[-1]:#x}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="The CPU times are those of the source's QEMU, its agent and the destination's agent. "
                                     f"The parts of the pause are {', '.join(PAUSE_PARTS)}.")
    parser.add_argument("--qemu-directory", type=Path, default=Path("bin/qemu/11.1"))
    parser.add_argument("--image-directory", type=Path, default=Path("bin/qemu-guest"))
    parser.add_argument("--accelerator", choices=("kvm", "tcg"), default="kvm")
    guest = parser.add_mutually_exclusive_group()
    guest.add_argument("--linux", action="store_true", help="boot Linux, which starts the disks' queues; otherwise the guest idles in its firmware")
    guest.add_argument("--fill", action="store_true", help="fill the memory with random bytes, and verify them at the end")
    parser.add_argument("--gib", type=float, default=0.25)
    for name, default in ("vcpus", 1), ("disks", 1), ("queues", 1), ("count", 5):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--interval-seconds", type=float, default=0.2)
    parser.add_argument("migrate_flags", nargs="*", help="flags of `vm migrate`, after --")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as cluster_directory:
        os.environ.update(PATH=f"{Path('bin').resolve()}:{options.qemu_directory.resolve()}:{os.environ['PATH']}", DRAINLESS_CLUSTER_DIRECTORY=cluster_directory,
                          DRAINLESS_HOST_MEMORY=f"{int(options.gib) + 1}GiB", DRAINLESS_HOST_CPUS="256", DRAINLESS_HOST_REALTIME_PAUSE="true")
        try:
            run_drainless("cluster", "up", "--hosts=2", f"--image-directory={options.image_directory.resolve()}")
            measure_attempts(options, cluster_directory)
        finally:
            run_drainless("cluster", "down", check=False)


if __name__ == "__main__":
    main()
