#!/usr/bin/env python3
"""Removes randomly chosen writes of the controller's records, one at a time, and reports those that no test misses.

Usage, from the project's root: tools/mutate-writes.py SEED COUNT. The working tree is not changed.
"""

import json
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path

CORE = Path("internal/controller/core")
# A statement on one line that assigns through the write group, or adds a record to it.
WRITE_PATTERN = re.compile(r"\t+(\S*(\.edit\w*\(\)|writes\.Edit\(.*?\))\..* [-+|]?= .*[^{(,]|\S*\.edit\w*\(\)\.\S+(\+\+|--)|writes\.Set\(.*\)|\S*[wW]rites\.(Create|Delete)\(.*\))")


def list_writes() -> list[tuple[Path, int]]:
    paths = sorted(path for path in CORE.rglob("*.go") if not path.name.endswith("_test.go") and path.parent.name not in ("coretest", "writes"))
    return [(path, index) for path in paths for index, line in enumerate(path.read_text().splitlines()) if WRITE_PATTERN.fullmatch(line)]


def find_failing_package(path: Path, index: int) -> str | None:
    lines = path.read_text().splitlines()
    lines[index] = f"if false {{ {lines[index]} }}"
    with tempfile.TemporaryDirectory() as directory:
        mutant, overlay = Path(directory, path.name), Path(directory, "overlay.json")
        mutant.write_text("\n".join(lines))
        overlay.write_text(json.dumps({"Replace": {str(path.resolve()): str(mutant)}}))
        for package in (f"./{path.parent}", f"./{CORE}/...", "./internal/controller/leader"):
            result = subprocess.run(["go", "test", "-tags", "testhooks", "-vet", "off", "-failfast", "-overlay", overlay, package], capture_output=True, text=True, check=False)
            if "[build failed]" in result.stdout:
                sys.exit(result.stderr)
            if result.returncode != 0:
                return package
    return None


writes = list_writes()
survivor_count = 0
for chosen_path, chosen_index in random.Random(int(sys.argv[1])).sample(writes, int(sys.argv[2])):
    failing_package = find_failing_package(chosen_path, chosen_index)
    survivor_count += failing_package is None
    print(f"{chosen_path}:{chosen_index + 1}: {'fails ' + failing_package if failing_package else 'SURVIVES'}", flush=True)
print(f"{survivor_count} of {sys.argv[2]} survive, from {len(writes)} writes")
sys.exit(survivor_count > 0)
