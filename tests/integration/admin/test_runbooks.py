"""Runs the commands of docs/runbooks.md, as they are written there."""

import datetime
import os
import re
import subprocess
import time

from ..support.cluster import BINARY, COMMAND_TIMEOUT, DEFAULT_RULE, REPOSITORY_ROOT
from ..support.polling import wait_until
from ..support.resp import is_position, parse_address, parse_map


def read_blocks(heading):
    text = (REPOSITORY_ROOT / "docs/runbooks.md").read_text()
    section = text.split(f"# {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def run_block(cluster, block, check=True, **variables):
    host, port = parse_address(cluster.get_address("gateway"))
    environment = os.environ | variables | {"CONFIG": str(cluster.config_path),
                                            "GATEWAY_OPTIONS": f"-h {host} -p {port}",
                                            "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    return subprocess.run(["bash", "-ec", block], env=environment, cwd=cluster.directory, check=check,
                          timeout=COMMAND_TIMEOUT, stdout=subprocess.PIPE, text=True)


def run_runbook(cluster, heading):
    """Runs each shell block of the section, and expects every command to succeed."""
    blocks = read_blocks(heading)
    assert blocks
    for block in blocks:
        run_block(cluster, block)


def confirm_writes(connection, *commands):
    positions = [connection.run_command(*command) for command in commands]
    assert all(map(is_position, positions)), positions
    return positions


def read_balances(connection, *names):
    return [int(parse_map(connection.run_command("ACCOUNT.GET", name))["balance"]) for name in names]


def read_replies(path):
    return dict(line.split("\t") for line in path.read_text().splitlines())


def format_current_time():
    return datetime.datetime.now(datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def make_reservation(transfer_id, debit_account, credit_account, amount):
    deadline_ms = int(time.time() + 3600) * 1000
    return "TRANSFER.RESERVE", transfer_id, debit_account, credit_account, amount, "DEADLINE", deadline_ms


def test_drill_and_failback_lose_nothing(cluster, load):
    run_runbook(cluster, "Disaster-recovery drill")
    cluster.cut_power("main")
    load.wait_for_confirmations()
    assert cluster.get_status()["primary"] == "dr1"
    cluster.start_processes("main")
    cluster.wait_until_healthy()
    run_runbook(cluster, "Failback")
    status = cluster.get_status()
    assert (status["primary"], status["rule"]) == ("main1", DEFAULT_RULE)
    load.finish_and_verify()


def test_bad_batch_is_reversed_across_a_failover(make_cluster):
    cluster = make_cluster("--archive")
    list_block, reverse_block, send_block = read_blocks("Bad batch")
    gateway = cluster.open_connection("gateway")
    recipients = ["plain", "spent", "partial", "whole", "legs", "settled", "open", "earlier"]
    confirm_writes(gateway, ("ACCOUNT.CREATE", "employer", "BALANCE", 10_000), ("ACCOUNT.CREATE", "shop"),
                   *(("ACCOUNT.CREATE", name) for name in recipients),
                   ("TRANSFER", "valid", "employer", "earlier", 100))
    since = format_current_time()
    confirm_writes(
        gateway, *(("TRANSFER", f"payroll-{name}", "employer", name, 100) for name in recipients[:4]),
        ("TRANSFER.RETURN", "payroll-return1", "payroll-partial", 30),
        ("TRANSFER.RETURN", "payroll-return2", "payroll-whole", 100),
        ("TRANSFER.RETURN", "payroll-return3", "valid", 10),
        ("TRANSFER.BATCH", "payroll-legs", "employer", "legs", 100, "legs", "shop", 20),
        make_reservation("payroll-settled", "employer", "settled", 100),
        ("TRANSFER.SETTLE", "payroll-settled"), ("TRANSFER.RETURN", "payroll-return4", "payroll-settled", 5),
        make_reservation("payroll-open", "employer", "open", 100),
        ("TRANSFER", "purchase", "spent", "shop", 60))
    until = format_current_time()
    wait_until(lambda: gateway.run_command("SET", "later", 1)
               and run_block(cluster, list_block, check=False, SINCE=since, UNTIL=until).returncode == 0,
               "the archive has the batch", interval=0.5)
    run_block(cluster, reverse_block, PREFIX="payroll-")

    # The first reversal waits for the failover.
    primary = cluster.get_status()["primary"]
    cluster.pause_processes(primary)
    run_block(cluster, send_block)
    cluster.resume_processes(primary)
    failures = {command: reply for command, reply in read_replies(cluster.directory / "outcomes.txt").items()
                if not is_position(reply.strip('"').encode())}
    assert failures == {
        'TRANSFER.RELEASE "payroll-settled"': 'ERROR,"DECLINED already settled"',
        'TRANSFER.RETURN "reverse-payroll-spent" "payroll-spent" 100':
            'ERROR,"DECLINED insufficient funds: debit account \'spent\'"'}
    confirm_writes(gateway, ("TRANSFER.RETURN", "reverse-part", "payroll-spent", 40))
    assert read_balances(gateway, *recipients, "shop", "employer") == [0] * 7 + [100, 60, 9840]
    assert parse_map(gateway.run_command("ACCOUNT.GET", "employer"))["reserved"] == 0


def test_reconciling_pays_each_payment_once(make_cluster):
    cluster = make_cluster("--no-witness", "--site-loss-rule", "ANY 1 OF standbys")
    survival_block, resolve_block = read_blocks("Reconciling")
    old_primary = cluster.open_connection("main1")
    commands = [("ACCOUNT.CREATE", "a", "BALANCE", 10_000), ("ACCOUNT.CREATE", "b"),
                make_reservation("held", "a", "b", 1000)]
    positions = confirm_writes(old_primary, *commands)

    # Only main logs these payments. dr voids them, and confirms them under new ids at lower LSNs.
    cluster.pause_processes("main1")  # It then reads them before it notices the cut.
    cluster.change_link("main", "dr", "--cut")
    first_ids = [f"first{index}" for index in range(10)]
    for transfer_id in first_ids:
        old_primary.send_command("TRANSFER", transfer_id, "a", "b", 1, bytes(2000))
    cluster.resume_processes("main1")
    cluster.wait_for_status(lambda status: status["writable"] and status["primary"] in ("dr1", "dr2"),
                            "dr takes over")
    new_primary = cluster.connect_primary()
    voided_ids = [*first_ids, "unsent"]
    for transfer_id in voided_ids:
        assert parse_map(new_primary.run_command("TRANSFER.RESOLVE", transfer_id))["status"] == b"voided"
    later_commands = [*(("TRANSFER", f"{transfer_id}-again", "a", "b", 1) for transfer_id in voided_ids),
                      ("TRANSFER.SETTLE", "held"), ("ACCOUNT.CREATE", "c"),
                      ("TRANSFER", "last", "b", "c", 100)]
    positions += confirm_writes(new_primary, *later_commands)
    commands += later_commands

    cluster.wipe_processes("dr", "etcd")
    cluster.change_link("main", "dr", "--heal")
    cluster.start_processes("etcd")
    wait_until(lambda: cluster.run_admin_command("store", "rebuild", "--destroyed", "dr1,dr2",
                                                 check=False).returncode == 0,
               "the record is rebuilt", interval=1)
    cluster.wait_until_writable()

    survivor_index = next(
        index for index in reversed(range(len(positions)))
        if "BADPOSITION" not in run_block(cluster, survival_block, POSITION=positions[index].decode()).stdout)
    assert commands[survivor_index + 1:] == later_commands
    (cluster.directory / "unconfirmed.txt").write_text("".join(f"{line}\n" for line in voided_ids))
    run_block(cluster, resolve_block)
    paid_ids = [transfer_id for transfer_id, reply in read_replies(cluster.directory / "resolved.txt").items()
                if '"status","committed"' in reply]
    assert paid_ids == first_ids
    gateway = cluster.open_connection("gateway")
    confirm_writes(gateway, *(command for command in commands[survivor_index:]
                              if command[1].removesuffix("-again") not in paid_ids))
    assert read_balances(gateway, "a", "b", "c") == [8989, 911, 100]
