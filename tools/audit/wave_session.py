"""Patch waves whose hosts lose power as soon as they are reported safe, with a good patch and with a bad one."""

import time
from collections.abc import Callable
from signal import SIGKILL

from cluster import wait_until
from records import JsonObject
from session import CONTROLLERS, HOSTS, LONG_PAUSE, NEW_DISKS, Session

HEALTH_PERIOD_S = 3


class WaveSession(Session):
    """Compares what a wave reports with the guest processes."""

    def run_steps(self) -> None:
        self.start_cluster()
        for index, host in enumerate(HOSTS):
            self.create_vm(f"vm{index}", f"{NEW_DISKS} --host {host}")
        (self.cluster.directory / "hosts.txt").write_text("\n".join(HOSTS))
        self.run_and_check_steps(self.apply_good_patch, self.apply_crashing_patch)

    def run_wave(self, inject_faults: Callable[[list[str]], None]) -> tuple[JsonObject, list[str]]:
        """Returns the wave once it has ended or halted, and the patched hosts, which `inject_faults` also takes."""
        self.run_command(f"wave start --hosts hosts.txt --acknowledge --health-period {HEALTH_PERIOD_S}s {LONG_PAUSE} --no-wait")
        patched_hosts: list[str] = []

        def advance_wave() -> bool:
            for host in (item["name"] for item in self.run_command("wave hosts --phase safe")):
                guests = self.cluster.list_guests(host)
                self.findings.require(not guests, "wrong_answer", f"{host} is reported safe and has the guests {guests}")
                self.cluster.cut_power(host)
                self.cluster.restore_power(host)
                self.run_command(f"wave acknowledge {host}")
                patched_hosts.append(host)
            inject_faults(patched_hosts)
            return self.run_command("wave status")["state"] in ("finished", "halted")

        wait_until("the wave has finished or halted", advance_wave, timeout_s=180)
        return self.run_command("wave status"), patched_hosts

    def apply_good_patch(self) -> None:
        fault_time = time.monotonic()

        def kill_daemon(_: list[str]) -> None:
            nonlocal fault_time
            if time.monotonic() >= fault_time:
                self.cluster.signal_node(self.random.choice(HOSTS + CONTROLLERS + self.stores), SIGKILL)
                fault_time = time.monotonic() + self.random.uniform(0.5, HEALTH_PERIOD_S)

        wave, patched_hosts = self.run_wave(kill_daemon)
        self.findings.require(
            (wave["done_count"], wave["lost_vm_count"], sorted(patched_hosts)) == (len(HOSTS), 0, HOSTS),
            "wrong_answer",
            f"a good patch reached {patched_hosts}: {wave}",
        )

    def apply_crashing_patch(self) -> None:
        """A patched host loses power once a VM has migrated to it."""
        lost_names: list[str] = []

        def crash_loaded_hosts(patched_hosts: list[str]) -> None:
            for host in patched_hosts:
                if names := [vm["spec"]["name"] for vm in self.run_command(f"vm list --host {host} --state running")]:
                    lost_names.extend(self.permit_loss(name)[0] for name in names)
                    self.cluster.cut_power(host)
                    self.cluster.signal_node(self.random.choice(CONTROLLERS), SIGKILL)
                    self.cluster.restore_power(host)

        wave, patched_hosts = self.run_wave(crash_loaded_hosts)
        self.findings.require(
            (wave["state"], len(patched_hosts), wave["lost_vm_count"], wave["suspect_hosts"])
            == ("halted", 1, len(lost_names), patched_hosts),
            "wrong_answer",
            f"a crashing patch reached {patched_hosts} and ended {lost_names}: {wave}",
        )
        self.run_command("wave abort")
        self.run_command(f"vm start-lost --wave {wave['id']}")
        for name in lost_names:
            self.wait_for_completions(name)
            host = self.cluster.get_vm(name)["host"]
            self.findings.require(host not in patched_hosts, "wrong_answer", f"{name} started on the suspect host {host}")
