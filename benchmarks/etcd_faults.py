"""Times a failover while etcd is degraded. Usage: python3 -m benchmarks.etcd_faults --help"""

import argparse
import json
import pathlib
import subprocess
import tempfile
import time
import urllib.request

# Each case is a list of `sitelog cluster` commands and of pauses in seconds. The last command is timed.
# {leader} is etcd's leader, {monitor} the active monitor, and {member} the etcd member beside that monitor.
CASES: dict[str, list[str | float]] = {
    "healthy": ["kill main1"],
    "slow": ["link etcd etcd --rtt-ms 450", 6, "kill main1"],
    "slow-and-crashed-monitor": ["link etcd etcd --rtt-ms 450", 6, "kill main1 {monitor}"],
    "hung-member": ["pause {member}", "kill main1"],
    "cut-member": ["link {member} etcd --cut", "kill main1"],
    "hung-leader": ["pause {leader}", "kill main1"],
    "cut-leader": ["link {leader} etcd --cut", "kill main1"],
    "paused-primary": ["pause main1"],
    "paused-monitor": ["pause main1 {monitor}"],
    "paused-monitor-and-leader": ["pause main1 {monitor} {leader}"],
}
TIMEOUT_SECONDS = 15


def call_etcd(address: str, path: str, request: dict[str, str]) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/v3/maintenance/{path}", json.dumps(request).encode(), 5) as response:
        return str(response.read().decode())


def find_etcd_leader(addresses: dict[str, str]) -> str:
    for name, address in addresses.items():
        status = json.loads(call_etcd(address, "status", {}))
        if status.get("leader") == status["header"]["member_id"]:
            return name
    raise RuntimeError("etcd has no leader")


def move_etcd_leader(addresses: dict[str, str], leader: str) -> None:
    if (old_leader := find_etcd_leader(addresses)) != leader:
        target_id = json.loads(call_etcd(addresses[leader], "status", {}))["header"]["member_id"]
        call_etcd(addresses[old_leader], "transfer-leadership", {"targetID": target_id})


def time_case(options: argparse.Namespace, case: str, directory: pathlib.Path) -> float | None:
    """Returns the seconds from the last command to the next activation, or None after TIMEOUT_SECONDS."""
    def run_command(*words: str) -> str:
        return subprocess.check_output([options.binary, *words], text=True)

    def run_cluster_command(name: str, *words: str) -> str:
        return run_command("cluster", name, "--dir", str(directory), *words)

    def count_activations() -> int:
        return sum(path.read_text().count("activated epoch") for path in directory.glob("logs/monitor*.log"))

    try:
        run_cluster_command("up", f"--base-port={options.base_port}", "--set=storage.memory_bytes=256MiB",
                            "--set=storage.segment_bytes=8MiB",
                            f"--set=timeouts.failure_timeout={options.failure_timeout}")
        status = json.loads(run_command("status", "--json", "--config", str(directory / "cluster.toml")))
        monitor = next(entry["name"] for entry in status["monitors"] if entry["active"])
        member = monitor.replace("monitor", "etcd")
        leader = "etcd2" if member == "etcd1" else "etcd1"
        processes = json.loads(run_cluster_command("ps", "--json"))["processes"]
        move_etcd_leader({entry["name"]: entry["client_address"] for entry in processes
                          if entry["kind"] == "etcd"}, leader)
        time.sleep(1)
        old_count = count_activations()
        for step in CASES[case]:
            start_time = time.monotonic()
            if isinstance(step, str):
                run_cluster_command(*step.format(leader=leader, monitor=monitor, member=member).split())
            else:
                time.sleep(step)
        while time.monotonic() < start_time + TIMEOUT_SECONDS:
            if count_activations() > old_count:
                return round(time.monotonic() - start_time, 3)
            time.sleep(0.005)
        return None
    finally:
        run_cluster_command("kill", "all")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/sitelog")
    parser.add_argument("--case", action="append", choices=CASES, help="repeatable; the default is all")
    parser.add_argument("--failure-timeout", default="1s")
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    for case in options.case or CASES:
        with tempfile.TemporaryDirectory(prefix="sitelog-etcd-faults-") as directory:
            seconds = time_case(options, case, pathlib.Path(directory))
        print(json.dumps({"case": case, "seconds": seconds}), flush=True)


if __name__ == "__main__":
    main()
