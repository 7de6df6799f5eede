"""Two releases, and a load that treats every error or disconnect of a gateway as a failure."""

import itertools
import random
import time

from ..support.cluster import BINARY, run_sitelog
from ..support.load import ACCOUNTS, BATCH_INTERVAL, BATCH_SIZE, PAYLOAD_BYTES, Load, Transfer
from ..support.polling import RECOVERY_TIMEOUT, wait_until
from ..support.resp import Connection

OLD_BINARY = BINARY
NEW_BINARY = BINARY.parent / "tests/next_release/sitelog_next"


def get_release(binary):
    return run_sitelog("--version", binary=binary).stdout.strip()


def get_upgrade_status(cluster, binary=NEW_BINARY):
    with cluster.use_binary(binary):
        return cluster.run_json_command("upgrade", "status")


def get_releases(cluster, status_binary=NEW_BINARY):
    processes = get_upgrade_status(cluster, status_binary)["processes"]
    return {process["name"]: process["release"] for process in processes}


def start_release(cluster, binary, name, status_binary=NEW_BINARY):
    with cluster.use_binary(binary):
        cluster.start_processes(name)
    release = get_release(binary)
    listed_name = cluster.get_address(name) if name == "gateway" else name
    wait_until(lambda: get_releases(cluster, status_binary).get(listed_name) == release,
               f"{name} runs {release}")
    cluster.wait_until_healthy()


def replace_process(cluster, binary, name, status_binary=NEW_BINARY):
    cluster.run_cluster_command("terminate", name)
    start_release(cluster, binary, name, status_binary)


class GatewayLoad(Load):
    """Each worker keeps one connection to one of `addresses`, and never retries."""

    def __init__(self, cluster, addresses):
        self._gateway_addresses = addresses
        super().__init__(cluster)

    def _run_worker(self, worker_index):
        generator = random.Random(worker_index)
        ids = (f"load-{worker_index}-{number}" for number in itertools.count())
        address = self._gateway_addresses[worker_index % len(self._gateway_addresses)]
        try:
            with Connection(address, RECOVERY_TIMEOUT) as connection:
                while not self._is_cancelled and not self._is_draining:
                    transfers = [Transfer(next(ids), *generator.sample(ACCOUNTS, 2),
                                          generator.randint(1, 1000), generator.randbytes(PAYLOAD_BYTES),
                                          time.monotonic()) for _ in range(BATCH_SIZE)]
                    self._send_transfers(connection, transfers)
                    self._failures += [f"{transfer.id} got an error from {address}" for transfer in transfers
                                       if transfer.position is None]
                    time.sleep(BATCH_INTERVAL)
        except OSError as error:
            self._failures.append(f"the connection to {address} failed: {error!r}")
