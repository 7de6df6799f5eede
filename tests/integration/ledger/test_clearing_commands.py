"""Reservations, returns, controls and history on real nodes. Unit tests check their rules."""

import time

import pytest

from ..backup.test_backup import create_backup, get_digest, restore_data, start_restored_cluster
from ..gateway.support import get_gateway_metric
from ..support.cluster import DR_NODES, NODES
from ..support.polling import wait_until
from ..support.rebuild import LAYOUT, RECEIVER, wait_for_trimmed_log
from ..support.resp import ErrorReply, encode_command, get_error_code, is_position, parse_map, parse_position
from ..support.storage import SHORT_LOG, TRIM_TIMEOUT, get_lsn, make_payload

HOUR_MS = 3_600_000


def make_deadline(timeout_ms=HOUR_MS):
    return time.time_ns() // 1_000_000 + timeout_ms


def run_writes(connection, *commands):
    """Pipelines the commands, each of which must succeed, and returns their positions."""
    positions = connection.run_pipeline([command.split() if isinstance(command, str) else command
                                         for command in commands])
    assert all(map(is_position, positions)), positions
    return positions


def create_accounts(connection):
    return run_writes(connection, "ACCOUNT.CREATE a BALANCE 1000 CURRENCY EUR HISTORY",
                      "ACCOUNT.CREATE b CURRENCY EUR HISTORY")[-1]


def read_map(connection, *command):
    return parse_map(connection.run_command(*command))


def read_statement(connection, account, *options):
    """Returns (id, amount, balance) of each entry, from pages of two."""
    entries, sequence = [], 1
    while sequence is not None:
        _, page, sequence = connection.run_command("ACCOUNT.HISTORY", account, *options,
                                                   "FROM", sequence, "COUNT", 2)
        entries += [(entry["id"], entry["amount"], entry["balance"]) for entry in map(parse_map, page)]
    return entries


def wait_for_expiry(connection, reservation_id):
    wait_until(lambda: read_map(connection, "RESERVATION.GET", reservation_id)["state"] == b"expired",
               f"the reservation {reservation_id} has expired")
    return read_map(connection, "RESERVATION.GET", reservation_id)


def test_every_node_the_feed_and_the_audit_show_the_same_day(cluster):
    primary = cluster.connect_primary()
    start_position = create_accounts(primary)
    deadline = make_deadline()
    reserved, settled, _, released, _, returned = run_writes(
        primary,
        f"TRANSFER.RESERVE paid a b 100 DEADLINE {deadline}", "TRANSFER.SETTLE paid PAYLOAD accepted",
        f"TRANSFER.RESERVE rejected a b 20 DEADLINE {deadline}", "TRANSFER.RELEASE rejected",
        f"TRANSFER.RESERVE open a b 5 DEADLINE {deadline}", "TRANSFER.RETURN back paid 60")
    run_writes(primary, f"TRANSFER.RESERVE unanswered a b 7 DEADLINE {make_deadline(3000)}")
    expiry = wait_for_expiry(primary, "unanswered")
    assert expiry["time"] >= expiry["deadline"] * 1000
    end_position = expiry["position"]
    assert primary.run_command("TRANSFER.SETTLE", "unanswered") == ErrorReply("DECLINED expired")

    # The primary is idle, so it has to log an empty frame to answer.
    assert get_lsn(primary.run_command("LOG.POSITION", time.time_ns() // 1000)) >= get_lsn(end_position)
    assert get_error_code(primary.run_command("LOG.POSITION", make_deadline() * 1000)) == "TRYAGAIN"
    for name in (*NODES, "gateway"):
        node = cluster.open_connection(name)
        assert read_statement(node, "a", "UNTIL", end_position) == [(b"paid", -100, 900), (b"back", 60, 960)]
        past_accounts = [read_map(node, "ACCOUNT.GET", "a", "AT", position)
                         for position in (start_position, reserved, settled, end_position)]
        assert [(account["balance"], account["reserved"]) for account in past_accounts] == [
            (1000, 0), (1000, 100), (900, 0), (960, 5)]
        assert read_map(node, "AFTER", settled, "RESERVATION.GET", "paid")["payload"] == b"accepted"
        position = node.run_command("AFTER", end_position, "LOG.POSITION", expiry["time"] - 1)
        assert get_lsn(returned) < get_lsn(position) < get_lsn(end_position)
        feed = node.run_command("LOG.READ", start_position, "UNTIL", end_position, "NOPAYLOAD")
        changes = [parse_map(change) for entry in feed for change in parse_map(entry)["changes"]]
        assert [(end["id"], end["state"], end["payload"]) for end in changes if "state" in end] == [
            (b"paid", b"settled", None), (b"rejected", b"released", None), (b"unanswered", b"expired", None)]
        assert node.run_command("LOG.READ", end_position, "UNTIL", end_position, "BLOCK", 0) == []
        for command in (("ACCOUNT.HISTORY", "a", "AFTER", "0-9"), ("ACCOUNT.GET", "a", "AT", "0-9"),
                        ("ACCOUNT.HISTORY", "a", "UNTIL", "0-9"), ("LOG.READ", "0-0", "UNTIL", "0-9")):
            assert get_error_code(node.run_command("AFTER", "0-0", *command)) == "BADPOSITION", command

    standby = cluster.open_connection("dr1")
    assert get_error_code(standby.run_command("ACCOUNT.HISTORY", "a")) == "REDIRECT"
    assert get_error_code(standby.run_command("RESERVATION.GET", "open")) == "REDIRECT"
    assert get_error_code(standby.run_command("TRANSFER.SETTLE", "open")) == "READONLY"
    assert cluster.run_json_command("audit", "open")["status"] == "reserved"
    for transfer_id, status, position in (("paid", "settled", settled), ("rejected", "released", released),
                                          ("unanswered", "expired", end_position),
                                          ("back", "committed", returned)):
        audit = cluster.run_json_command("audit", transfer_id)
        assert (audit["status"], audit["position"].encode()) == (status, position)
    cluster.verify_replicas()


def test_gateway_resends_each_write_once_and_a_successor_expires_the_rest(cluster):
    gateway = cluster.open_connection("gateway")
    create_accounts(gateway)
    deadline, short_deadline = make_deadline(), make_deadline(3000)
    run_writes(gateway, f"TRANSFER.RESERVE late a b 1 DEADLINE {short_deadline}",
               f"TRANSFER.RESERVE unanswered a b 2 DEADLINE {short_deadline}")
    # The paused primary receives the commands, and the gateway sends them to its successor again.
    cluster.pause_processes("main1")
    *positions, late_reply = gateway.run_pipeline([command.split() for command in (
        f"TRANSFER.RESERVE paid a b 100 DEADLINE {deadline}", "TRANSFER.SETTLE paid",
        f"TRANSFER.RESERVE rejected a b 20 DEADLINE {deadline}", "TRANSFER.RELEASE rejected",
        "TRANSFER.RETURN back paid 60", "TRANSFER.SETTLE late")])
    assert all(map(is_position, positions)), positions
    assert late_reply == ErrorReply("DECLINED expired")
    cluster.resume_processes("main1")
    wait_for_expiry(gateway, "unanswered")
    assert read_map(gateway, "ACCOUNT.GET", "a")["reserved"] == 0
    assert read_statement(gateway, "b") == [(b"paid", 100, 100), (b"back", -60, 40)]
    cluster.verify_replicas()


def test_resent_write_does_not_follow_the_later_write_that_creates_its_id(make_cluster):
    cluster = make_cluster(settings={"timeouts.commit_timeout": "1s", "timeouts.failure_timeout": "20s"})
    primary = cluster.connect_primary()
    create_accounts(primary)
    pipelines = [f"TRANSFER.SETTLE r|TRANSFER.RESERVE r a b 1 DEADLINE {make_deadline()}",
                 "TRANSFER.RETURN back t 1|TRANSFER t a b 20",
                 f"MULTI|TRANSFER.SETTLE s|TRANSFER.RESERVE s a b 300 DEADLINE {make_deadline()}|EXEC"]
    clients = [cluster.open_connection("gateway") for _ in pipelines]
    for client in clients:
        client.run_command("GET", "key")
    cluster.pause_processes(*DR_NODES)
    for client, pipeline in zip(clients, pipelines):
        client.send_bytes(b"".join(encode_command(*command.split()) for command in pipeline.split("|")))
    wait_until(lambda: get_gateway_metric(cluster, "resends_total") >= len(pipelines), "the writes time out")
    cluster.resume_processes(*DR_NODES)
    replies = [[client.read_reply() for _ in pipeline.split("|")]
               for client, pipeline in zip(clients, pipelines)]
    for first_reply, second_reply in (replies[0], replies[1], replies[2][-1]):
        assert get_error_code(first_reply) in ("ERR", "UNKNOWN") and is_position(second_reply), replies
    account = read_map(clients[0], "ACCOUNT.GET", "a")
    assert (account["balance"], account["reserved"]) == (980, 301)


def test_resent_write_keeps_its_order_if_another_connection_creates_its_id(make_cluster):
    cluster = make_cluster(settings={"timeouts.commit_timeout": "1s", "timeouts.failure_timeout": "20s"})
    primary = cluster.connect_primary()
    create_accounts(primary)
    pipelines = ["TRANSFER.SETTLE r|TRANSFER t1 a b 1", "TRANSFER.RETURN back t 1|TRANSFER t2 a b 1",
                 "MULTI|TRANSFER.SETTLE s|TRANSFER t3 a b 1|EXEC"]
    clients = [cluster.open_connection("gateway") for _ in pipelines]
    for client in clients:
        client.run_command("GET", "key")
    cluster.pause_processes(*DR_NODES)
    for client, pipeline in zip(clients, pipelines):
        client.send_bytes(b"".join(encode_command(*command.split()) for command in pipeline.split("|")))
    wait_until(lambda: get_gateway_metric(cluster, 'attempts_total{kind="write"}') >= 5, "all are sent")
    cluster.pause_processes("gateway")  # Its next attempts must follow the writes that create the ids.
    # The first attempts reach commit_timeout before this write does.
    assert get_error_code(primary.run_command("SET", "key", 1)) in ("UNKNOWN", "NOQUORUM")
    cluster.resume_processes(*DR_NODES)
    for command in (f"TRANSFER.RESERVE r a b 1 DEADLINE {make_deadline()}", "TRANSFER t a b 1",
                    f"TRANSFER.RESERVE s a b 1 DEADLINE {make_deadline()}"):
        wait_until(lambda command=command: is_position(primary.run_command(*command.split())), command)
    cluster.resume_processes("gateway")
    replies = [[client.read_reply() for _ in pipeline.split("|")]
               for client, pipeline in zip(clients, pipelines)]
    for first_reply, second_reply in replies[:2]:
        assert get_error_code(first_reply) == "ERR" or (
            parse_position(first_reply) < parse_position(second_reply)), replies
    first_reply, second_reply = replies[2][-1]
    assert is_position(second_reply), replies
    assert get_error_code(first_reply) == "ERR" or first_reply == second_reply, replies


def test_only_an_administrator_settles_blocked_accounts(make_cluster):
    cluster = make_cluster("--tls", "--sites", "main=2,dr=1", "--rule", "ANY 1 OF standbys")
    admin = cluster.connect_primary()
    create_accounts(admin)
    run_writes(admin, "ACCOUNT.UPDATE a DEBITS BLOCKED")
    password = (cluster.directory / "tls/writer.password").read_text().strip()
    for name in ("main1", "gateway"):
        client = cluster.open_connection(name)
        forced_batch = ("TRANSFER.BATCH", f"{name}-net", "a", "b", 1, "PAYLOAD", "cycle", "FORCE")
        assert client.run_command("AUTH", "writer", password) == b"OK"
        replies = client.run_pipeline([forced_batch, ("BEFORE", make_deadline(), *forced_batch),
                                       ("MULTI",), forced_batch, ("EXEC",), ("TRANSFER", name, "a", "b", 1)])
        assert list(map(get_error_code, replies)) == [
            "NOPERM", "NOPERM", None, "NOPERM", "EXECABORT", "DECLINED"]
        run_writes(cluster.open_connection(name), forced_batch)
        assert read_map(client, "TRANSFER.GET", f"{name}-net")["forced"] == 1


@pytest.mark.parametrize("payload_storage", ["blob", "log"])
def test_new_rows_survive_trimming_a_rebuild_and_a_restore(make_cluster, payload_storage):
    cluster = make_cluster(*LAYOUT, settings=SHORT_LOG | {"storage.payload_storage": payload_storage})
    primary = cluster.connect_primary()
    create_accounts(primary)
    cluster.wipe_processes(RECEIVER)
    run_writes(primary, f"TRANSFER.RESERVE paid a b 100 DEADLINE {make_deadline()}",
               f"TRANSFER.RESERVE open a b 5 DEADLINE {make_deadline()}")
    # Only the row of the settlement refers to its segment.
    filler = [("SET", "filler", bytes(256 * 1024))] * 24
    primary.run_pipeline(filler, batch_size=4)
    settlement = ("TRANSFER.SETTLE", "paid", "PAYLOAD", make_payload("paid"))
    settled, returned = run_writes(primary, settlement, "TRANSFER.RETURN back paid 60")
    primary.run_pipeline(filler * 3, batch_size=4)
    wait_for_trimmed_log(cluster, RECEIVER, get_lsn(returned))

    def assert_ledger(connection):
        assert read_map(connection, "RESERVATION.GET", "paid")["payload"] == make_payload("paid")
        assert connection.run_command(*settlement) == settled
        assert connection.run_command("TRANSFER.RETURN", "again", "paid", 41) == ErrorReply(
            "DECLINED exceeds original: 40 remain")
        assert read_statement(connection, "a") == [(b"paid", -100, 900), (b"back", 60, 960)]
        assert read_map(connection, "ACCOUNT.GET", "a")["reserved"] == 5
        assert get_error_code(connection.run_command("LOG.POSITION", 1)) == "TRIMMED"

    cluster.start_processes(RECEIVER)
    cluster.wait_until_healthy()
    cluster.run_admin_command("switchover", "--to", RECEIVER)
    assert_ledger(cluster.open_connection(RECEIVER))
    _, digest = get_digest(cluster)
    create_backup(cluster)
    cluster.wipe_processes("all")
    assert restore_data(cluster)[1] == digest
    start_restored_cluster(cluster)
    assert_ledger(cluster.connect_primary())


@pytest.mark.parametrize("payload_storage", ["blob", "log"])
def test_payload_of_a_settlement_expires_and_its_hash_stays(make_cluster, payload_storage):
    cluster = make_cluster(*LAYOUT, settings=SHORT_LOG | {"storage.payload_storage": payload_storage,
                                                          "storage.payload_retention": "1s"})
    primary = cluster.connect_primary()
    create_accounts(primary)
    settlement = ("TRANSFER.SETTLE", "paid", "PAYLOAD", make_payload("paid"))
    _, settled = run_writes(primary, f"TRANSFER.RESERVE paid a b 100 DEADLINE {make_deadline()}", settlement)
    primary.run_pipeline([("SET", "filler", bytes(256 * 1024))] * 8, batch_size=4)
    wait_until(lambda: read_map(primary, "RESERVATION.GET", "paid")["payload"] is None,
               "the payload has expired", TRIM_TIMEOUT, interval=0.5)
    assert read_map(primary, "RESERVATION.GET", "paid")["payload_expired"] == 1
    assert primary.run_command(*settlement) == settled
    assert get_error_code(primary.run_command("TRANSFER.SETTLE", "paid")) == "CONFLICT"
    cluster.verify_replicas()
