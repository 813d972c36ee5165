"""Three operators issue conflicting commands at once, while daemons are killed."""

import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from signal import SIGKILL

from checker import CheckedHistory
from cluster import wait_until
from guests import Boot
from images import read_export
from records import JsonObject
from session import CONTROLLERS, HOSTS, LONG_PAUSE, NEW_DISKS, Session

OPERATOR_COUNT = 3
DURATION_S = 60
# A guest records a step after this long without another record, so a killed one may have run that much longer.
MAX_RECORD_GAP_NS = 20 * 10**6


@dataclass
class Call:
    """One command, such as the `action` "vm stop" on the `target` "vm0", with monotonic times."""

    action: str
    target: str
    flags: str
    start_ns: int
    end_ns: int
    has_succeeded: bool


class OperatorSession(Session):
    """Any command may be refused. Each success must agree with the guests' records."""

    calls: list[Call]
    migrations: list[JsonObject]

    def run_steps(self) -> None:
        self.calls = []
        self.start_cluster()
        for index in range(4):
            self.create_vm(f"vm{index}", NEW_DISKS)
        deadline = time.monotonic() + DURATION_S
        with ThreadPoolExecutor(OPERATOR_COUNT) as pool:
            operators = [
                pool.submit(self.run_operator, host, random.Random(self.random.random()), deadline)
                for host in HOSTS[:OPERATOR_COUNT]
            ]
            while time.monotonic() < deadline:
                self.cluster.signal_node(self.random.choice(HOSTS + CONTROLLERS + self.stores), SIGKILL)
                time.sleep(self.random.uniform(0.5, 3))
            for operator in operators:
                operator.result()
        wait_until(
            "every VM is running or stopped",
            lambda: all(vm["state"] in ("running", "stopped") for vm in self.run_command("vm list")),
        )
        for vm in self.run_command("vm list --state stopped"):
            self.run_command(f"vm start {vm['spec']['name']}")
        for disk in self.run_command("disk list --prefix contested"):
            self.run_command(f"disk delete {disk['name']}")
        self.run_and_check_steps(self.wait_for_migrations)
        self.migrations = self.run_command("migration list --limit 0")

    def record_call(self, action: str, target: str, flags: str = "") -> Call:
        start_ns = time.monotonic_ns()
        result = self.cluster.try_command(f"{action} {target} {flags}")
        call = Call(action, target, flags, start_ns, time.monotonic_ns(), result.returncode == 0)
        self.findings.require(result.returncode in (0, 1), "wrong_answer", f"{call}: exit code {result.returncode}")
        self.calls.append(call)
        return call

    def run_operator(self, own_host: str, generator: random.Random, deadline: float) -> None:
        """Only this operator cordons and uncordons `own_host`, so its drain stays in force until it is checked."""
        while time.monotonic() < deadline:
            name = generator.choice(self.vm_names)
            match generator.randrange(12):
                case 0 | 1 | 2:
                    self.record_call("vm start", name)
                case 3 | 4:
                    self.record_call("vm migrate", name, f"{LONG_PAUSE} --bandwidth 32MiB")
                case 5:
                    self.record_call("vm reboot", name, generator.choice(["", "--force"]))
                case 6:
                    self.record_call("vm stop", name, generator.choice(["", "--force"]))
                    self.try_export(f"{name}-0", f"{own_host}.raw")
                case 7:
                    self.try_export(f"{name}-1", f"{own_host}.raw")
                case 8:
                    self.drain_host(own_host)
                case 9:
                    # The name depends on the time, so that several operators request it.
                    self.record_call("disk create", f"contested-{int(time.monotonic()) // 3}", "--size 256KiB")
                case _:
                    for migration in self.run_command("migration list --open")[:1]:
                        self.record_call("migration cancel", migration["id"])

    def try_export(self, disk: str, file_name: str) -> None:
        call = self.record_call("disk export", disk, f"{file_name} --overwrite")
        if call.has_succeeded:
            disk_id = self.cluster.get_disk(disk)["id"]
            self.exports.append(read_export(self.cluster.directory / file_name, disk_id, call.start_ns, call.end_ns))

    def drain_host(self, host: str) -> None:
        if self.record_call("host drain", host, LONG_PAUSE).has_succeeded:
            guests = self.cluster.list_guests(host)
            self.findings.require(not guests, "wrong_answer", f"{host} is reported safe and has the guests {guests}")
        self.run_command(f"host uncordon {host}")

    def check_boots(self, checked: CheckedHistory) -> None:
        for call in self.calls:
            boots = [boot for boot in checked.boots if boot.vm_name == call.target and boot.start_ns <= call.end_ns]
            if "--force" in call.flags:
                # It may end the boot that ran at its start, and any that started meanwhile.
                earlier_count = sum(boot.start_ns < call.start_ns for boot in boots)
                self.permitted_losses.update((boot.vm_name, boot.last_grant) for boot in boots[earlier_count - 1 :])
            if call.has_succeeded:
                self.findings.require(is_consistent_with_boots(call, boots), "wrong_answer", f"no record confirms {call}")
        super().check_boots(checked)
        self.check_migrations(checked)
        successes = [call for call in self.calls if call.has_succeeded]
        for name, count in Counter(call.target for call in successes if call.action == "disk create").items():
            self.findings.require(count == 1, "wrong_answer", f"disk {name} was created {count} times")
        self.findings.notes.append(f"{len(self.calls)} commands; successes: {dict(Counter(call.action for call in successes))}")

    def check_migrations(self, checked: CheckedHistory) -> None:
        """A copy has run on the destination if and only if its attempt is listed as completed."""
        hosts = {(copy.vm_name, copy.grant): copy.host for copy in checked.history.incarnations}
        cancelled_ids = {call.target for call in self.calls if call.action == "migration cancel" and call.has_succeeded}
        for migration in self.migrations:
            host = hosts.get((migration["vm_name"], migration["grant_number"]))
            expected_host = migration["destination"] if migration["state"] == "completed" else None
            self.findings.require(host == expected_host, "wrong_answer", f"the copy ran on {host}: {migration}")
            if migration["id"] in cancelled_ids:
                self.findings.require(host is None, "wrong_answer", f"the cancelled migration {migration['id']} ran on {host}")


def is_consistent_with_boots(call: Call, boots: list[Boot]) -> bool:
    """`boots` are those of the call's VM that started before the successful `call` ended."""
    match call.action:
        case "vm stop":
            return not any(boot.start_ns < call.start_ns and call.end_ns < boot.end_ns for boot in boots)
        case "vm reboot":
            return any(call.start_ns < boot.start_ns for boot in boots)
        case "vm start" | "vm migrate":
            return any(call.start_ns <= boot.end_ns + MAX_RECORD_GAP_NS for boot in boots)
    return True
