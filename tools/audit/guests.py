"""Checks P2 and P4 on the guests' records, and extracts the requests for the check of P1."""

import math
from dataclasses import dataclass, field
from itertools import pairwise

from findings import Findings
from records import History, Incarnation, JsonObject

STATUS_UNWRITTEN = 255
# A boot's records have one global position each: the time, then an index that orders equal times.
# Positions are POSITION_STEP apart, so that the register check can put a boot's takeover between two.
_INDEX_BITS = 32
POSITION_STEP = 4


@dataclass(slots=True)
class Request:
    """A guest request. `start` and `end` are positions; `end` is infinite without a successful completion."""

    id: str
    operation: str
    disk_id: str
    first_block: int
    block_count: int
    scheduled_ns: int
    is_workload: bool
    start_ns: int
    start: float
    end: float = math.inf
    end_ns: int = 0
    end_grant: int = 0
    stamps: list[str] = field(default_factory=list)


@dataclass
class Boot:
    """A cold start and the incarnations that it migrated to."""

    vm_id: str
    vm_name: str
    grant: int
    start_ns: int
    end_ns: int = 0
    last_host: str = ""
    last_grant: int = 0
    phase: str = "workload"
    workload_start_ns: int = 0
    is_paused: bool = False
    requests: list[Request] = field(default_factory=list)
    pending: dict[str, Request] = field(default_factory=dict)
    pauses_ns: list[int] = field(default_factory=list)

    def __str__(self) -> str:
        return f"{self.vm_name} boot {self.grant}"


def build_boots(history: History, findings: Findings) -> list[Boot]:
    """Replays each boot in time order, and returns the boots ordered by their start."""
    members: dict[tuple[str, int], list[Incarnation]] = {}
    boot_grants: dict[tuple[str, int], int] = {}
    for incarnation in sorted(history.incarnations, key=lambda item: item.grant):
        vm_id, grant = incarnation.vm_id, incarnation.grant
        parent = incarnation.records[0]["previous_grant"]
        name = f"{incarnation.vm_name} grant {grant}"
        findings.require((vm_id, grant) not in boot_grants, "dual_run", f"{name} ran twice")
        if parent and (vm_id, parent) not in boot_grants:
            findings.add("incomplete_history", f"{name} continues from the unrecorded grant {parent}")
        boot_grants[vm_id, grant] = boot_grants.get((vm_id, parent), grant)
        members.setdefault((vm_id, boot_grants[vm_id, grant]), []).append(incarnation)
    return sorted((_replay_boot(chain, findings) for chain in members.values()), key=lambda boot: boot.start_ns)


def _replay_boot(chain: list[Incarnation], findings: Findings) -> Boot:
    first = chain[0]
    boot = Boot(first.vm_id, first.vm_name, first.grant, first.records[0]["time_ns"], is_paused=True)
    events: list[tuple[int, Incarnation, JsonObject]] = []
    for incarnation in chain:
        time_ns = 0
        for record in incarnation.records:
            time_ns = max(time_ns, record["time_ns"])
            events.append((time_ns, incarnation, record))
    events.sort(key=lambda event: event[0])

    step, pause_ns, submitted_ids = 0, 0, set[str]()
    for index, (time_ns, incarnation, record) in enumerate(events):
        kind, position = record["type"], (time_ns << _INDEX_BITS | index) * POSITION_STEP
        if kind == "suspend":
            continue
        if kind == "resume":
            actual = (True, record["previous_grant"], record["step"])
            if actual != (boot.is_paused, boot.last_grant, step):
                findings.add("dual_run", f"{boot}: grant {incarnation.grant} resumed from another state: {record}")
            if pause_ns:
                boot.pauses_ns.append(time_ns - pause_ns)
            boot.is_paused, boot.last_grant, boot.last_host = False, incarnation.grant, incarnation.host
        elif boot.is_paused or incarnation.grant != boot.last_grant or record["step"] < step:
            findings.add("dual_run", f"{boot}: grant {incarnation.grant} executed without the right to run: {record}")
        step, boot.end_ns = record["step"], time_ns

        if kind == "submit":
            if record["id"] in submitted_ids:
                findings.add("dual_run", f"{boot}: request {record['id']} was submitted twice")
            submitted_ids.add(record["id"])
            _submit_request(boot, incarnation, record, position)
        elif kind == "complete":
            _complete_request(boot, record, position, findings)
        elif kind == "pause":
            boot.is_paused, pause_ns = True, time_ns
        elif kind == "phase":
            boot.phase = record["phase"]
            if boot.phase == "workload":
                boot.workload_start_ns = time_ns
        elif kind == "memory_mismatch":
            findings.add("memory_mismatch", f"{boot}: address {record['address']}")
    return boot


def _submit_request(boot: Boot, incarnation: Incarnation, record: JsonObject, position: int) -> None:
    request = Request(
        record["id"],
        record["operation"],
        incarnation.disk_ids[record["disk_index"]],
        record["first_block"],
        record["block_count"],
        record["scheduled_ns"],
        boot.phase == "workload",
        record["time_ns"],
        position,
    )
    boot.requests.append(request)
    boot.pending[request.id] = request


def _complete_request(boot: Boot, record: JsonObject, position: int, findings: Findings) -> None:
    request = boot.pending.pop(record["id"], None)
    if request is None or record["status"] == STATUS_UNWRITTEN:
        findings.add("duplicate_completion", f"{boot}: {record}")
    elif record["status"] != 0:
        findings.add("io_error", f"{boot}: {record}")
    else:
        request.end, request.end_ns, request.stamps = position, record["time_ns"], record["stamps"]
        request.end_grant = boot.last_grant
        if request.operation == "read" and len(request.stamps) != request.block_count:
            findings.add("wrong_read", f"{boot}: read {request.id} has {len(request.stamps)} of {request.block_count} blocks")


def check_boot_ends(boots: list[Boot], excused: list[Boot], findings: Findings) -> None:
    """Requires an orderly end with nothing pending of every boot that is not in `excused`."""
    excused_keys = {(boot.vm_id, boot.grant) for boot in excused}
    for boot in boots:
        is_finished = boot.phase == "finished"
        if not is_finished and (boot.vm_id, boot.grant) in excused_keys:
            continue
        findings.require(is_finished, "lost_guest", f"{boot} ended on {boot.last_host} in phase {boot.phase}")
        for request_id in boot.pending:
            findings.add("missing_completion", f"{boot}: request {request_id}")


def check_boot_overlap(boots: list[Boot], wrongly_confirmed: list[Boot], findings: Findings) -> None:
    """Requires that a boot has ended before the VM's next one starts, unless its host was wrongly confirmed down."""
    for earlier, later in pairwise(sorted(boots, key=lambda boot: (boot.vm_id, boot.start_ns))):
        if earlier.vm_id != later.vm_id or any(earlier is boot for boot in wrongly_confirmed):
            continue
        findings.require(earlier.end_ns <= later.start_ns, "dual_run", f"{earlier} still ran when {later} started")
