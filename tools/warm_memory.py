#!/usr/bin/env python3
"""Touches GIB of memory and frees it, so that a virtual machine's hypervisor has backed it. Usage: warm_memory.py GIB"""

import mmap
import sys
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import Barrier

WORKER_COUNT = 16
all_touched = Barrier(WORKER_COUNT)


def touch_memory(size_bytes: int) -> None:
    """Keeps the memory until every worker has its own."""
    with mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE) as memory:
        memory.madvise(mmap.MADV_HUGEPAGE)
        for offset in range(0, size_bytes, mmap.PAGESIZE):
            memory[offset] = 1
        all_touched.wait()


with ProcessPoolExecutor(WORKER_COUNT) as executor:
    list(executor.map(touch_memory, [(int(sys.argv[1]) << 30) // WORKER_COUNT] * WORKER_COUNT))
