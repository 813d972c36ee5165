"""Every command that changes a VM, a disk or a node, with faults."""

import time
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals

from checker import check_history, read_history
from cluster import AuditError, wait_until
from findings import Findings
from session import CONTROLLERS, HOSTS, LONG_PAUSE, NEW_DISKS, Session

MAX_DOUBT_TRY_COUNT = 6
PRECOPY_TIMEOUT_SECONDS = 60


class CommandSession(Session):
    """Checks each command's answer against the processes and the history."""

    def run_steps(self) -> None:
        self.start_cluster()
        self.create_vm("alpha", NEW_DISKS)
        self.resolve_handoff_in_doubt("alpha")
        self.create_vm("beta", NEW_DISKS)
        self.create_vm("gamma", NEW_DISKS)
        self.run_and_check_steps(
            self.stop_and_start,
            self.cancel_migrations,
            self.stop_during_migrations,
            self.power_off_safe_hosts,
            self.confirm_hosts_down,
            self.remove_store,
            self.reuse_disks,
            self.restart_cluster,
        )

    def signal_stores(self, signal_number: Signals) -> None:
        for store in self.stores:
            self.cluster.signal_node(store, signal_number)

    def get_migration_state(self, migration_id: str) -> str:
        return str(self.run_command(f"migration show {migration_id}")["state"])

    def resolve_handoff_in_doubt(self, name: str) -> None:
        for _ in range(MAX_DOUBT_TRY_COUNT):
            migration_id = self.power_off_loaded_destination(name)
            if self.get_migration_state(migration_id) == "unresolvable":
                break
        else:
            raise AuditError(f"none of {MAX_DOUBT_TRY_COUNT} handoffs became unresolvable")
        self.findings.require(self.cluster.get_vm(name)["state"] == "paused", "wrong_answer", f"{name} is not paused")
        for command in (f"vm start {name}", f"vm migrate {name}", f"vm stop {name}", f"migration cancel {migration_id}"):
            self.findings.require(self.cluster.try_command(command).returncode == 1, "wrong_answer", f"{command} succeeded")
        self.permit_loss(name)
        self.run_command(f"migration resolve {migration_id} --restart")
        self.wait_for_completions(name)

    def power_off_loaded_destination(self, name: str) -> str:
        """Uses a draining handoff over stopped store nodes to hold the pause open, then steps each side by signals."""
        cluster = self.cluster
        source, destination = cluster.get_vm(name)["host"], self.choose_other_host(name)

        def count_pauses() -> int:
            history = read_history(cluster.binary, cluster.history_directory)
            return sum(record["type"] == "pause" for copy in history.incarnations for record in copy.records)

        pause_count = count_pauses()
        migration_id = self.start_migration(name, f"--to {destination} --handoff drain --bandwidth 6MiB")
        # The destination refuses the pause unless a quorum has answered it within a second, so the store nodes run briefly in each period.
        deadline = time.monotonic() + PRECOPY_TIMEOUT_SECONDS
        while True:
            self.signal_stores(SIGSTOP)
            time.sleep(0.2)
            if count_pauses() > pause_count or self.get_migration_state(migration_id) != "in_progress":
                break
            self.signal_stores(SIGCONT)
            if time.monotonic() > deadline:
                raise AuditError(f"{name} was not paused within {PRECOPY_TIMEOUT_SECONDS} s")
            time.sleep(0.02)
        if self.get_migration_state(migration_id) != "in_progress":
            self.signal_stores(SIGCONT)
            self.wait_for_migrations()
            return migration_id
        cluster.signal_node(destination, SIGSTOP)
        self.signal_stores(SIGCONT)
        time.sleep(0.4)  # The source sends State.
        cluster.signal_node(source, SIGSTOP)
        cluster.signal_node(destination, SIGCONT)
        time.sleep(0.3)  # The destination sends Loaded.
        cluster.cut_power(destination)
        cluster.signal_node(source, SIGCONT)
        time.sleep(0.2)  # The source releases the VM.
        cluster.restore_power(destination)
        wait_until("the handoff is decided", lambda: self.get_migration_state(migration_id) not in ("in_progress", "in_doubt"))
        return migration_id

    def stop_and_start(self) -> None:
        for name in self.vm_names:
            self.run_command(f"vm stop {name}")
            self.run_command(f"vm start {name}")
            self.wait_for_completions(name)
            # The stopped node receives the last writes of this boot after the next one has recovered.
            store = self.random.choice(self.stores)
            self.cluster.signal_node(store, SIGSTOP)
            self.permit_loss(name)
            host = self.choose_other_host(name)
            self.run_command(f"vm stop {name} --force")
            self.run_command(f"vm start {name} --host {host}")
            self.wait_for_completions(name)
            self.cluster.signal_node(store, SIGCONT)

    def cancel_migrations(self) -> None:
        for _ in range(8):
            name = self.random.choice(self.vm_names)
            source, destination = self.cluster.get_vm(name)["host"], self.choose_other_host(name)
            migration_id = self.start_migration(name, f"--to {destination}")
            time.sleep(self.random.uniform(0, 0.08))
            is_cancelled = self.cluster.try_command(f"migration cancel {migration_id}").returncode == 0
            self.wait_for_migrations()
            host = self.cluster.get_vm(name)["host"]
            self.findings.require(
                host == (source if is_cancelled else destination),
                "wrong_answer",
                f"migration {migration_id} from {source}: is_cancelled is {is_cancelled}, and {name} is on {host}",
            )

    def stop_during_migrations(self) -> None:
        for _ in range(8):
            name = self.random.choice(self.vm_names)
            self.start_migration(name, "")
            time.sleep(self.random.uniform(0, 0.08))
            self.run_command(f"vm stop {name}")
            self.run_command(f"vm start {name}")

    def power_off_safe_hosts(self) -> None:
        for controller in CONTROLLERS:
            host = self.cluster.get_vm(self.random.choice(self.vm_names))["host"]
            self.run_command(f"host drain {host} {LONG_PAUSE} --no-wait")
            for node in (controller, self.random.choice(HOSTS), self.random.choice(self.stores)):
                self.cluster.signal_node(node, SIGKILL)
            self.run_command(f"host drain {host} {LONG_PAUSE}")
            self.cluster.cut_power(host)
            self.cluster.restore_power(host)
            self.run_command(f"host uncordon {host}")

    def confirm_hosts_down(self) -> None:
        """One host has really lost power. On the other only the agent is stopped, so its guests keep running."""
        cluster = self.cluster
        frozen_host = cluster.get_vm("alpha")["host"]
        if cluster.get_vm("beta")["host"] == frozen_host:
            self.run_command(f"vm migrate beta {LONG_PAUSE}")
        dead_host = cluster.get_vm("beta")["host"]
        result = cluster.try_command(f"host confirm-down {dead_host}")
        self.findings.require(result.returncode == 1, "wrong_answer", "a connected host was confirmed down")
        names = [name for name in self.vm_names if cluster.get_vm(name)["host"] in (frozen_host, dead_host)]
        for name in names:
            copy = self.permit_loss(name)
            if cluster.get_vm(name)["host"] == frozen_host:
                self.wrong_confirmations.add(copy)
        cluster.signal_node(frozen_host, SIGSTOP)
        cluster.cut_power(dead_host)
        wait_until("both hosts are disconnected", lambda: len(self.run_command("host list --disconnected")) == 2)
        result = cluster.try_command("vm start alpha --timeout 1s")
        self.findings.require(result.returncode == 1, "dual_run", "alpha started without an answer from its host")
        result = cluster.try_command(f"host confirm-down {frozen_host}")
        self.findings.require(result.returncode == 1, "wrong_answer", "a host with a frozen agent was confirmed down")
        cluster.kill_launchers(frozen_host)
        with cluster.kill_agents([frozen_host, dead_host]):
            for host in (frozen_host, dead_host):
                self.run_command(f"host confirm-down {host}")
            for name in names:
                self.run_command(f"vm start {name}")
                self.wait_for_completions(name)
        wait_until("all hosts are connected", lambda: not self.run_command("host list --disconnected"))

    def remove_store(self) -> None:
        """The removed node's data is deleted afterwards, and another node restarts during the removal."""
        store, other_store = self.random.sample(self.stores, 2)
        self.wait_for_replicas()
        for name in self.vm_names:
            self.start_migration(name, "")
        self.run_command(f"store remove {store} --no-wait")
        self.cluster.signal_node(other_store, SIGKILL)
        self.wait_for_replicas()
        self.run_command(f"store remove {store}")
        self.cluster.wipe_store(store)
        self.wait_for_migrations()
        self.run_command(f"store add {store}")

    def reuse_disks(self) -> None:
        """A new VM takes one disk each of two VMs with different grant numbers, which had requests pending."""
        for name in ("alpha", "beta"):
            self.permit_loss(name)
            self.run_command(f"vm delete {name} --force")
            self.vm_names.remove(name)
        self.create_vm("delta", "--attach alpha-0 --attach beta-1")
        self.create_vm("epsilon", "--attach beta-0 --attach alpha-1")
        self.run_command(f"vm migrate delta {LONG_PAUSE}")

    def restart_cluster(self) -> None:
        self.require_migrations_end_after_holds()
        self.start_migration("gamma", "--bandwidth 2MiB")
        self.run_command("cluster down")
        self.run_command("cluster up")
        for name in self.vm_names:
            self.run_command(f"vm start {name}")
            self.wait_for_completions(name)

    def require_migrations_end_after_holds(self) -> None:
        history = read_history(self.cluster.binary, self.cluster.history_directory)
        holds = check_history(history, Findings()).holds
        disk_ids = {copy.vm_name: copy.disk_ids for copy in history.incarnations}
        for migration in self.run_command("migration list --state completed --limit 1000"):
            end_ns = migration["end_unix_ns"] - history.wall_offset_ns
            for disk_id in disk_ids[migration["vm_name"]]:
                self.findings.require(
                    any(time_ns <= end_ns and epoch[0] == migration["grant_number"] for time_ns, epoch in holds[disk_id, 0]),
                    "wrong_answer",
                    f"migration {migration['id']} completed before disk {disk_id} was held",
                )
