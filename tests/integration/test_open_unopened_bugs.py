"""Open bugs of a node whose log is missing or unreadable, and which therefore does not report to monitors."""

import contextlib
import shutil

from .support.cluster import BINARY, MAIN_NODES
from .support.known_bugs import expect_known_bug
from .support.polling import wait_until
from .support.storage import list_segments
from .test_necessary_waits import kill_together
from .test_operation_checks import wait_for_success
from .test_unopened_log_tail import THREE_SITES

OBSERVATION_SECONDS = 6
# A node retries a failed read for this long before it asks to reset.
READ_RETRY_SECONDS = 10


def confirm_write(cluster, key):
    def try_write():
        primary = cluster.wait_until_writable()["primary"]
        with contextlib.suppress(OSError):  # A deposed primary closes its connections.
            return cluster.open_connection(primary).run_command("SET", key, "value") == b"OK"

    wait_until(try_write, f"{key} is confirmed")


def start_unopened_node(cluster, start_program, name):
    """Does not wait for node `name`, which opens no client port before its reset."""
    environment = cluster.disks.environment if cluster.disks else {}
    variables = [f"{key}={value}" for key, value in environment.items()]
    start_program(cluster, "env", *variables, BINARY, "cluster", "start", "--dir", cluster.directory, name)


def clear_log_directory(cluster, name):
    log_directory = cluster.directory / name / "log"
    shutil.rmtree(log_directory)
    log_directory.mkdir()


def simulate_power_loss(cluster):
    confirm_write(cluster, "key")
    cluster.kill_processes("monitors")
    kill_together(cluster, "a1", "b1", "c1")


def test_forced_promotion_is_refused_while_a_node_runs_without_its_log_volume(make_cluster, start_program):
    cluster = make_cluster()
    cluster.kill_processes("dr1")
    confirm_write(cluster, "key")
    # With a flushed store, dr2 cannot take an empty log for a new data directory.
    wait_for_success(cluster, "backup", "--to", str(cluster.directory / "backup"), "--node", "dr2")
    kill_together(cluster, *MAIN_NODES, "dr2")
    clear_log_directory(cluster, "dr2")
    start_unopened_node(cluster, start_program, "dr2")
    cluster.start_processes("dr1")

    # A dry run, because the monitors take a stalled dr2 for a stopped one.
    def is_refused():
        result = cluster.run_admin_command("promote", "--to", "dr1", "--accept-data-loss", "--dry-run",
                                           check=False)
        return result.returncode != 0 and "node dr2 is running" in result.stderr

    with expect_known_bug("promote-discards-holder-without-log-volume", is_strict=False):
        wait_until(is_refused, "the promotion is refused because of dr2", OBSERVATION_SECONDS, interval=0.5)


def test_writes_resume_after_a_power_loss_although_a_standby_has_a_read_error(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES, has_disk_faults=True)
    simulate_power_loss(cluster)
    cluster.disks.set_fault("fail_read", "c1", path_prefix=f"log/{list_segments(cluster, 'c1')[-1].name}")
    start_unopened_node(cluster, start_program, "c1")
    cluster.start_processes("monitors", "a1", "b1")
    with expect_known_bug("bad-sector-on-standby-blocks-power-loss-recovery", is_strict=False):
        cluster.wait_for_status(lambda status: status["writable"], "writes resume",
                                timeout=READ_RETRY_SECONDS + OBSERVATION_SECONDS)


def test_writes_resume_after_a_power_loss_although_a_standby_has_no_log(make_cluster, start_program):
    cluster = make_cluster(*THREE_SITES)
    simulate_power_loss(cluster)
    clear_log_directory(cluster, "c1")
    start_unopened_node(cluster, start_program, "c1")
    cluster.start_processes("monitors", "a1", "b1")
    with expect_known_bug("standby-without-log-blocks-power-loss-recovery", is_strict=False):
        cluster.wait_for_status(lambda status: status["writable"], "writes resume",
                                timeout=OBSERVATION_SECONDS)
