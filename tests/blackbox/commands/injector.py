"""Faults and operator commands. Several injectors may run at once, so their faults overlap."""

import re
import signal
import subprocess
import threading
import time

from tests.integration.support.cluster import DR_NODES, MAIN_NODES, NODES

from .connection import find_primary, try_command
from .generator import PAYLOAD_TEXT
from .history import HOLD_TIMEOUT, Fault

OPERATOR_COMMANDS = ["switchover", "rule_change", "ack_change", "member_removal", "replay_pause",
                     "dictionary_change", "verify", "terminate_primary"]
FAULT_GROUPS = {
    "operator": ["switchover", *OPERATOR_COMMANDS],
    "failures": ["kill_primary", "power_loss", "kill_standby", "kill_several", "pause_primary",
                 "pause_standbys", "pause_remote", "cut_sites", "cut_one_way", "cut_primary",
                 "isolate_primary", "brief_primary_cut", "failover_chain", "lossy_link", "disk_fault",
                 "control_plane_outage", "wipe_node", "client_kill", "pause_gateway", "restart_gateway"],
    "data-loss": ["wipe_site", "rebuilt_primary", "power_loss_everywhere", "log_damage", "archive_outage"],
    "outages": ["long_outage", "site_outage"],
}
RULES = ["ANY 2 OF standbys AND ANY 1 OF remote", "ANY 3 OF standbys AND ANY 1 OF remote",
         "ANY 2 OF standbys AND ANY 1 OF remote AT replayed"]


def poll_value(get_value, timeout, interval=0.1):
    """Returns the first truthy result of `get_value`, or None: another injector may prevent one."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(interval)
    return value or None


class Injector:
    """The method inject_NAME applies the fault NAME, and removes it again."""

    exclusive_lock = threading.Lock()  # Two concurrent faults of this kind could destroy every copy.

    def __init__(self, cluster, addresses, second_gateway, random):
        self.cluster, self.addresses, self.second_gateway = cluster, addresses, second_gateway
        self.random, self.faults = random, []

    def run_faults(self, names, options):
        deadline, schedule = time.time() + options.seconds, []
        while time.time() < deadline or len(self.faults) < options.min_fault_count:
            time.sleep(self.random.uniform(0.2, options.max_gap_seconds))
            schedule = schedule or self.random.sample(names, len(names))
            self.primary = poll_value(lambda: find_primary(self.addresses), 3) or NODES[0]
            self.fault = Fault(schedule.pop(), self.primary, time.time())
            self.faults.append(self.fault)
            try:
                getattr(self, "inject_" + self.fault.name)()
            except (AssertionError, OSError, subprocess.TimeoutExpired) as error:
                self.fault.notes.append(repr(error))  # Another injector's fault can make a command fail.
            self.fault.end_time = time.time()
            print(time.strftime("%T"), self.fault.name, self.primary, *self.fault.notes, flush=True)
            poll_value(lambda: try_command(self.addresses["gateway"], "SET", "probe", 1) == b"OK", 4)

    def run_cluster_command(self, *arguments):
        self.fault.notes.append(f"[{' '.join(map(str, arguments))}]")
        self.cluster.run_cluster_command(*arguments)

    def run_admin_command(self, *arguments):
        """Returns whether the command succeeded."""
        exit_status = self.cluster.run_admin_command(*arguments, check=False).returncode
        self.fault.notes.append(f"[{' '.join(arguments)}: exit status {exit_status}]")
        return exit_status == 0

    def is_healthy(self):
        status = self.cluster.get_status()
        return status["writable"] and status["survives_site_loss"] and all(
            node["role"] == "primary" or (node["healthy_voter"] and node["voter"] and not node["suspect"])
            for node in status["nodes"])

    def choose_standby(self):
        return self.random.choice([name for name in NODES if name != self.primary])

    def choose_node(self):
        return self.random.choice([self.primary, self.choose_standby()])

    def list_remote_nodes(self):
        return DR_NODES if self.primary in MAIN_NODES else MAIN_NODES

    def interrupt_processes(self, verb, targets, durations, *options):
        self.run_cluster_command(verb, *targets, *options)
        time.sleep(self.random.choice(durations))
        self.run_cluster_command("resume" if verb == "pause" else "start", *targets)

    def impair_link(self, source, target, durations, *options):
        self.run_cluster_command("link", source, target, *options)
        start_time = time.time()
        time.sleep(self.random.choice(durations))
        if {source, target} == {"main", "dr"} and options[0] in ("--cut", "--one-way"):
            self.fault.site_cut_interval = (start_time, time.time())
        self.run_cluster_command("link", source, target, "--heal")

    def inject_kill_primary(self):
        self.interrupt_processes("kill", [self.primary], [0, 1])

    def inject_terminate_primary(self):
        self.interrupt_processes("terminate", [self.primary], [0])

    def inject_power_loss(self):
        options = self.random.choice([[], ["--silent"]])
        self.interrupt_processes("power-loss", [self.choose_node()], [1.5], *options)

    def inject_kill_standby(self):
        self.interrupt_processes("kill", [self.choose_standby()], [0, 2])

    def inject_kill_several(self):
        self.interrupt_processes("kill", self.random.sample(NODES, self.random.randint(2, 6)), [0.5])

    def inject_pause_primary(self):
        self.interrupt_processes("pause", [self.primary], [0.25, 0.4, 1, 3, 6.5])

    def inject_pause_standbys(self):
        self.interrupt_processes("pause", self.random.sample(NODES, 2), [0.4, 2])

    def inject_pause_remote(self):
        self.interrupt_processes("pause", self.list_remote_nodes(), [1, 3])

    def inject_cut_sites(self):
        self.impair_link("main", "dr", [0.5, 1, 3, 11], "--cut")

    def inject_cut_one_way(self):
        self.impair_link(*self.random.sample(["main", "dr"], 2), [2], "--one-way")

    def inject_cut_primary(self):
        self.impair_link(self.primary, "all", [0.5, 2, 7], "--cut")

    def inject_brief_primary_cut(self):
        self.impair_link(self.primary, "all", [0.05, 0.2, 0.4, 0.6], "--one-way")

    def inject_lossy_link(self):
        self.impair_link("main", "dr", [3], "--loss-percent", 2, "--jitter-ms", 30)

    def inject_isolate_primary(self):
        self.run_cluster_command("isolate", self.primary)
        time.sleep(self.random.choice([0.5, 2, 7]))
        self.run_cluster_command("isolate", self.primary, "--heal")

    def inject_failover_chain(self):
        """Leaves an unconfirmed tail on some standbys, and stops the successor as soon as it serves."""
        def find_successor():
            name = find_primary(self.addresses)
            return name != self.primary and name

        standbys = [name for name in NODES if name != self.primary]
        for name in self.random.sample(standbys, self.random.randint(2, 4)):
            self.run_cluster_command("link", self.primary, name, "--one-way")
        time.sleep(self.random.uniform(0, 0.1))
        self.run_cluster_command(self.random.choice(["kill", "pause", "power-loss"]), self.primary)
        targets = {poll_value(find_successor, 3, 0.003) or self.choose_standby(),
                   *self.random.sample(standbys, self.random.choice([0, 0, 1]))}
        time.sleep(self.random.choice([0, 0.005, 0.03]))
        self.cluster.run_cluster_command(self.random.choice(["kill", "pause"]), *targets, check=False)
        self.run_cluster_command("link", self.primary, "all", "--heal")
        for names in ([self.primary], targets):
            for verb in ("resume", "start"):
                self.cluster.run_cluster_command(verb, *names, check=False)
            time.sleep(self.random.uniform(0.2, 1))

    def inject_disk_fault(self):
        name = self.choose_node()
        options = [["--hang"], ["--delay-ms", 50], ["--delay-ms", 30, "--reads"], ["--hang", "--reads"]]
        self.run_cluster_command("disk", name, *self.random.choice(options))
        time.sleep(self.random.choice([0.7, 2, 5]))
        self.run_cluster_command("disk", name, "--heal")

    def inject_control_plane_outage(self):
        target = self.random.choice(["monitors", "etcd", "monitor1", "monitor2", "etcd1"])
        self.interrupt_processes(self.random.choice(["kill", "pause"]), [target], [2])

    def wipe_nodes(self, targets, durations, is_finished):
        with self.exclusive_lock:
            if self.is_healthy():
                self.interrupt_processes("wipe", targets, durations)
                poll_value(is_finished, 30)

    def inject_wipe_node(self):
        self.wipe_nodes([self.choose_node()], [0.3], self.is_healthy)

    def inject_wipe_site(self):
        self.wipe_nodes(self.random.choice([MAIN_NODES, DR_NODES]), [0.5, 7], self.is_healthy)

    def inject_rebuilt_primary(self):
        """Makes a node the primary as soon as it is rebuilt, so that it may lack old payloads."""
        name = self.choose_standby()
        self.wipe_nodes([name], [0], lambda: self.run_admin_command("switchover", "--to", name))

    def inject_power_loss_everywhere(self):
        with self.exclusive_lock:
            self.interrupt_processes("power-loss", ["nodes", "monitors", "etcd"], [0.2])

    def inject_log_damage(self):
        if segments := sorted((self.cluster.directory / self.random.choice(NODES)).glob("log/*.log"))[:-2]:
            with self.random.choice(segments).open("r+b") as segment:
                segment.seek(self.random.randrange(1 << 20))
                segment.write(self.random.randbytes(16))

    def inject_archive_outage(self):
        path = self.cluster.directory / "archive" / self.random.choice(["main", "dr"])
        with self.exclusive_lock:
            moved_path = path.rename(path.with_suffix(".absent"))
            time.sleep(3)
            moved_path.rename(path)

    def inject_long_outage(self):
        durations = [HOLD_TIMEOUT + 6]
        if self.random.random() < 0.5:
            self.impair_link("main", "dr", durations, "--cut")
        else:
            targets = self.random.choice([NODES, self.list_remote_nodes()])
            self.interrupt_processes(self.random.choice(["pause", "kill"]), targets, durations)

    def inject_site_outage(self):
        """Lasts longer than site_loss_timeout."""
        site = self.random.choice(["main", "dr"])
        if self.random.random() < 0.5:
            self.impair_link(site, "all", [14], "--cut")
        else:
            self.interrupt_processes(self.random.choice(["kill", "pause"]), [site], [14])

    def inject_client_kill(self):
        """Closes random connections of a node, which include the gateways' links."""
        for _ in range(3):
            address = self.addresses[self.choose_node()]
            listing = try_command(address, "CLIENT", "LIST")
            if isinstance(listing, bytes) and (ids := re.findall(rb"^id=(\d+)", listing, re.MULTILINE)):
                try_command(address, "CLIENT", "KILL", "ID", *self.random.sample(ids, min(len(ids), 4)))
            time.sleep(self.random.uniform(0.1, 0.6))

    def inject_pause_gateway(self):
        self.interrupt_processes("pause", ["gateway"], [0.4, 2])

    def inject_restart_gateway(self):
        with self.exclusive_lock:
            self.second_gateway.stop_process(self.random.choice([signal.SIGKILL, signal.SIGTERM]))
            self.second_gateway.start_process()

    def inject_switchover(self):
        self.run_admin_command("switchover", "--to", self.choose_standby())

    def inject_rule_change(self):
        self.run_admin_command("rule", "set", self.random.choice(RULES))

    def inject_ack_change(self):
        level = self.random.choice(["flushed", "replayed"])
        self.run_admin_command("member", "set", self.random.choice(NODES), "--ack", level)

    def inject_member_removal(self):
        def add_member():
            is_member = any(node["name"] == name for node in self.cluster.get_status()["nodes"])
            return is_member or self.run_admin_command("member", "add", name)

        name = self.choose_standby()
        with self.exclusive_lock:
            if self.is_healthy():
                self.run_admin_command("member", "remove", name)
                time.sleep(1)
                poll_value(add_member, 30, 1)

    def inject_replay_pause(self):
        name = self.choose_standby()
        self.run_admin_command("replay", "pause", "--node", name)
        time.sleep(2)
        self.run_admin_command("replay", "resume", "--node", name)

    def inject_dictionary_change(self):
        dictionary = self.random.randbytes(8) + PAYLOAD_TEXT if self.random.random() < 0.67 else b""
        try_command(self.addresses[self.primary], "PAYLOAD.DICTIONARY", dictionary)

    def inject_verify(self):
        self.run_admin_command("verify")
