#!/usr/bin/env python3
"""Removes randomly chosen writes of the controller's records, one at a time, and reports those that fail no test.

Usage, from the project's root: tools/mutate-writes.py SEED [COUNT]. Without COUNT it removes every write.
The tests are compiled once, with a switch around each write. Each mutant runs only the tests that reach
its write, shortest first. The working tree is not changed.
"""

import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

CORE = Path("internal/controller/core")
# A statement on one line that assigns through the write group, or adds a record to it.
EDITED_RECORD = r"(\S*(\.[eE]dit\w*\(\w*\)|writes\.Edit\(.*?\))|edited|stored|maintenance|failures)"
WRITE_PATTERN = re.compile(rf"\t+({EDITED_RECORD}\.(.* [-+|]?= .*[^{{(,]|\S+(\+\+|--))|writes\.Set\(.*\)|\S*([wW]rites|group)\.(Create|Delete)\(.*\))")
SWITCH_SOURCE = """package mutant

import ("os"; "sync")

var reached sync.Map
var removed = os.Getenv("REMOVED_WRITE")

func IsKept(location string) bool {
	if _, isKnown := reached.LoadOrStore(location, true); !isKnown {
		println("REACHED " + location)
	}
	return location != removed
}
"""


@dataclass
class Test:
    binary: Path
    package: Path
    name: str
    seconds: float = 0
    reached_writes: set[str] = field(default_factory=set)

    def run(self, removed_write: str, timeout_seconds: float) -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), "-test.run", f"^{self.name}$", "-test.failfast", "-test.timeout", f"{timeout_seconds:.0f}s"]
        environment = {**os.environ, "REMOVED_WRITE": removed_write, "GOMAXPROCS": "2"}
        return subprocess.run(command, cwd=self.package, env=environment, capture_output=True, text=True, check=False)


def write_overlay(directory: Path) -> list[str]:
    """Writes overlay.json, and returns the location of each write."""
    sources = {Path("internal/mutant/mutant.go"): SWITCH_SOURCE}
    locations = []
    for path in sorted(CORE.rglob("*.go")):
        lines = path.read_text().splitlines()
        indexes = [index for index, line in enumerate(lines) if WRITE_PATTERN.fullmatch(line)]
        if not indexes or path.name.endswith("_test.go") or path.parent.name in ("coretest", "writes"):
            continue
        for index in indexes:
            locations.append(f"{path}:{index + 1}")
            lines[index] = f'if mutant.IsKept("{locations[-1]}") {{ {lines[index]}\n}}'
        sources[path] = re.sub(r"(?m)^package \w+$", r'\g<0>; import "drainless/internal/mutant"', "\n".join(lines), count=1)
    replacements = {str(path.resolve()): str(directory / f"{index}.go") for index, path in enumerate(sources)}
    for path, source in sources.items():
        Path(replacements[str(path.resolve())]).write_text(source)
    (directory / "overlay.json").write_text(json.dumps({"Replace": replacements}))
    return locations


def build_tests(directory: Path) -> list[Test]:
    # The tests of writes read the source, and so do not see the overlay.
    packages = sorted({path.parent for path in CORE.rglob("*_test.go")} - {CORE / "writes"}) + [CORE.parent / "leader"]
    flags = ["-c", "-tags", "testhooks", "-vet", "off", "-overlay", str(directory / "overlay.json"), "-o", str(directory)]
    subprocess.run(["go", "test", *flags, *(f"./{package}" for package in packages)], check=True)
    binaries = {directory / f"{package.name}.test": package for package in packages}
    return [Test(binary, package, name) for binary, package in binaries.items() for name in subprocess.check_output([binary, "-test.list", "^Test"], text=True).split()]


def measure_test(test: Test) -> None:
    start_time = time.monotonic()
    result = test.run("", 900)
    if result.returncode != 0:
        sys.exit(f"{test.name} fails without a mutation:\n{result.stdout}")
    test.seconds, test.reached_writes = time.monotonic() - start_time, set(re.findall(r"REACHED (\S+)", result.stderr))


def is_detected(location: str, tests: list[Test]) -> bool:
    reaching_tests = sorted((test for test in tests if location in test.reached_writes), key=lambda test: test.seconds)
    failed_test = next((test for test in reaching_tests if test.run(location, 60 + 10 * test.seconds).returncode != 0), None)
    print(f"{location}: " + (f"fails {failed_test.name}" if failed_test else f"SURVIVES {len(reaching_tests)} tests") + "\n", end="", flush=True)
    return failed_test is not None


def main() -> None:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        locations = write_overlay(Path(directory))
        chosen_locations = random.Random(int(sys.argv[1])).sample(locations, int(sys.argv[2]) if sys.argv[2:] else len(locations))
        tests = build_tests(Path(directory))
        list(executor.map(measure_test, tests))
        survivor_count = list(executor.map(lambda location: is_detected(location, tests), chosen_locations)).count(False)
    print(f"{survivor_count} of {len(chosen_locations)} survive, from {len(locations)} writes")
    sys.exit(survivor_count > 0)


main()
