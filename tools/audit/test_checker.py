"""Compares the register check with an exhaustive search, and gives the other checks histories that must fail."""

import itertools
import math
import random
import struct
import unittest

from findings import Findings
from guests import POSITION_STEP, Boot, Request
from linux_session import find_snapshot_error
from quorums import check_write_quorums
from records import Epoch, History, ReplicaRecord
from registers import INITIAL_VALUE, check_registers
from replicas import check_fences, check_rebuilds
from snapshots import BLOCK_BYTES, Snapshot, build_block, check_snapshots, parse_stamps


def make_write(write_id: str, start: float, end: float) -> Request:
    return Request(write_id, "write", "disk", 0, 1, 0, True, 0, start * POSITION_STEP, end * POSITION_STEP)


def make_read(value: str, start: float, end: float) -> Request:
    return Request("read", "read", "disk", 0, 1, 0, True, 0, start * POSITION_STEP, end * POSITION_STEP, stamps=[value])


def find_kinds(*requests_per_boot: list[Request]) -> set[str]:
    findings = Findings()
    check_registers([Boot("vm", "vm", 1, 0, requests=requests) for requests in requests_per_boot], findings)
    return set(findings.counts)


def is_linearization(order: tuple[Request, ...]) -> bool:
    value = INITIAL_VALUE
    for index, request in enumerate(order):
        if any(later.end < request.start for later in order[index:]) or request.stamps not in ([], [value]):
            return False
        value = request.id if request.operation == "write" else value
    return True


def make_record(time_ns: int, node: str, fence: Epoch, epoch: Epoch | None = None, version: int = 1) -> ReplicaRecord:
    return ReplicaRecord(time_ns, node, ord(node), version, 1, True, fence, epoch, 1, (0, 1), epoch is not None)


class RegisterTest(unittest.TestCase):
    def test_verdict_matches_exhaustive_search(self) -> None:
        generator = random.Random(1)
        verdicts = set()
        for _ in range(1500):
            times = generator.sample(range(100), 12)
            spans = [sorted(times[index : index + 2]) for index in range(0, 12, 2)]
            requests = [
                make_write(name, start, end if generator.random() < 0.8 else math.inf)
                for name, (start, end) in zip("abc", spans[:3], strict=True)
            ]
            requests += [make_read(generator.choice([INITIAL_VALUE, *"abc"]), *span) for span in spans[3:]]
            expected = any(map(is_linearization, itertools.permutations(requests)))
            self.assertEqual(find_kinds(requests) <= {"incomplete_history"}, expected, requests)
            verdicts.add(expected)
        self.assertEqual(verdicts, {False, True})

    def test_pending_write_of_a_lost_boot_is_decided_once(self) -> None:
        lost_boot = [make_write("a", 1, math.inf)]
        self.assertEqual(find_kinds(lost_boot, [make_read("a", 2, 3), make_read("a", 4, 5)]), set())
        self.assertEqual(find_kinds(lost_boot, [make_read("zero", 2, 3), make_read("zero", 4, 5)]), set())
        self.assertEqual(find_kinds(lost_boot, [make_read("zero", 2, 3), make_read("a", 4, 5)]), {"stale_read"})

    def test_deposed_write_is_neither_acknowledged_nor_read(self) -> None:
        self.assertEqual(find_kinds([make_write("a", 3, 4)], [make_read("zero", 1, 2)]), {"stale_write"})
        reads = [make_read("zero", 1, 2), make_read("a", 4, 5)]
        self.assertEqual(find_kinds([make_write("a", 3, math.inf)], reads), {"wrong_read"})

    def test_write_that_is_never_read_back_is_reported(self) -> None:
        self.assertEqual(find_kinds([make_write("a", 1, 2)]), {"incomplete_history"})


class ReplicaTest(unittest.TestCase):
    def test_only_the_third_replica_may_accept_an_old_write(self) -> None:
        records = [make_record(1, "a", (2, 1)), make_record(2, "b", (2, 1)), make_record(3, "c", (1, 1), (1, 1))]
        for extra, expected in (([], set[str]()), ([make_record(4, "d", (1, 1), (1, 1))], {"stale_write"})):
            findings = Findings()
            check_fences(History(segments={("disk", 0): records + extra}), findings)
            self.assertEqual(set(findings.counts), expected)

    def test_wiped_member_that_votes_without_a_rebuild_is_reported(self) -> None:
        founders = [make_record(1, node, (1, 1)) for node in "abc"]
        rebuilt = [ReplicaRecord(1, node, ord(node), 2, 2, True, (1, 1), None, 1, (0, 1), False) for node in "abc"]
        history = History(segments={("disk", 0): founders, ("disk", 1): rebuilt})
        for wiped_node, expected in (("", set()), ("a", {"unfinished_rebuild"})):
            findings = Findings()
            check_rebuilds(history, 0, findings, wiped_node)
            self.assertEqual(set(findings.counts), expected)

    def test_rebuild_without_a_third_voter_is_reported(self) -> None:
        records = [make_record(1, "a", (1, 1)), make_record(2, "b", (1, 1), version=2), make_record(3, "c", (1, 1), version=2)]
        findings = Findings()
        check_rebuilds(History(segments={("disk", 0): records}), 0, findings)
        self.assertEqual(set(findings.counts), {"unfinished_rebuild"})

    def test_move_that_begins_after_the_last_write_keeps_the_previous_verdict(self) -> None:
        learner = make_record(3, "d", (1, 1), version=3)._replace(joined_version=3, is_voting=False)
        for voters, expected in (("abc", set[str]()), ("ab", {"unfinished_rebuild"})):
            records = [make_record(2, node, (1, 1), version=2)._replace(joined_version=2) for node in voters]
            findings = Findings()
            check_rebuilds(History(segments={("disk", 0): [*records, learner]}), 0, findings)
            self.assertEqual(set(findings.counts), expected)

    def test_completed_write_needs_two_voters_of_one_configuration(self) -> None:
        write = make_write("a", 1, 2)
        write.start_ns, write.end_ns = 10, 20
        first, second = (make_record(15, node, (1, 1), (1, 1)) for node in "ab")
        for records, is_valid in (
            ([first, second], True),
            ([first, first], False),
            ([first, second._replace(is_voting=False)], False),
            ([first, second._replace(config_version=2)], False),
            ([first, second._replace(time_ns=21)], False),
            ([first._replace(time_ns=8), second._replace(time_ns=9)], False),
        ):
            findings = Findings()
            check_write_quorums(History(segments={("disk", 0): records}), [Boot("vm", "vm", 1, 0, requests=[write])], findings)
            self.assertEqual(not findings.counts, is_valid, records)


class SnapshotTest(unittest.TestCase):
    def test_snapshot_needs_one_instant_of_its_command(self) -> None:
        def make_timed(write_id: str, disk_id: str, start_ns: int, end_ns: int) -> Request:
            return Request(write_id, "write", disk_id, 0, 1, 0, True, start_ns, 0, end_ns=end_ns)

        writes = [make_timed("a", "log", 10, 20), make_timed("b", "log", 30, 40), make_timed("c", "data", 50, 60)]
        for start_ns, end_ns, log_value, data_value, is_valid in (
            (25, 70, "a", "zero", True),
            (25, 70, "b", "zero", True),
            (25, 70, "b", "c", True),
            (25, 70, "a", "c", False),
            (25, 70, "zero", "zero", False),
            (25, 45, "b", "c", False),
            (25, 70, "c", "c", False),
            (25, 70, "b", "corrupt", False),
        ):
            findings, snapshot = Findings(), Snapshot("s", start_ns, end_ns, {"log": [log_value], "data": [data_value]})
            check_snapshots([snapshot], [Boot("vm", "vm", 1, 0, requests=writes)], findings)
            self.assertEqual(not findings.counts, is_valid, snapshot)

    def test_damaged_or_misplaced_block_is_corrupt(self) -> None:
        block = build_block(0xAB, 0, 3 << 40 | 7).ljust(BLOCK_BYTES)
        self.assertEqual(parse_stamps(block + block + bytes(BLOCK_BYTES), "ab"), ["3:7", "corrupt", "zero"])
        self.assertEqual(parse_stamps(block[:2048] + bytes(2048), "ab"), ["corrupt"])

    def test_verifier_image_needs_adjacent_passes(self) -> None:
        def build_image(*thread_passes: list[int]) -> bytes:
            passes = [*itertools.chain(*thread_passes), *[8, 9, 6, 7] * (8 - len(thread_passes))]
            words = [number << 32 | block << 16 | index for block, number in enumerate(passes) for index in range(512)]
            return struct.pack(f"<{len(words)}Q", *words)

        self.assertFalse(find_snapshot_error(build_image([8, 9, 10, 7]), 9))
        self.assertTrue(find_snapshot_error(build_image([8, 9, 10, 7]), 10))
        self.assertTrue(find_snapshot_error(build_image([8, 9, 10, 11]), 9))
        self.assertTrue(find_snapshot_error(build_image([8, 9, 10, 3]), 9))
        self.assertTrue(find_snapshot_error(build_image()[:-1] + b"x", 9))
