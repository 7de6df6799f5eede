"""The programs under examples/, run as their users would."""

import contextlib
import json
import socketserver
import sqlite3
import threading

import pytest

from ..support.polling import wait_until
from ..support.programs import EXAMPLES, PYTHON
from ..support.resp import is_position, parse_map

# More than a double can hold exactly.
OPENING_BALANCE = 2**60 + 1


@pytest.fixture(params=["python", "javascript"])
def language(request):
    return request.param


@pytest.fixture
def cluster(request, make_cluster):
    return make_cluster(settings=getattr(request, "param", None))


has_short_hold_timeout = pytest.mark.parametrize("cluster", [{"gateway.hold_timeout": "3s"}], indirect=True,
                                                 ids=["short-hold"])


@pytest.fixture
def start_example(cluster, start_program, language):
    cluster.connect_primary().run_pipeline([("ACCOUNT.CREATE", "alice"),
                                            ("ACCOUNT.CREATE", "bob", "BALANCE", OPENING_BALANCE)])
    interpreter, suffix = (PYTHON, "py") if language == "python" else ("node", "js")
    return lambda name, *arguments: start_program(
        cluster, interpreter, EXAMPLES / language / f"{name}.{suffix}", *arguments)


def get_balance(cluster, account):
    return parse_map(cluster.connect_primary().run_command("ACCOUNT.GET", account))["balance"]


def test_transfer(cluster, start_example):
    cluster.pause_processes("main1")
    [line] = start_example("transfer", "t1", "bob", "alice", 30).finish()
    assert is_position(line.removeprefix("committed at ").encode())
    assert start_example("transfer", "t1", "bob", "alice", 30).finish() == [line]
    assert start_example("transfer", "t2", "alice", "bob", 31).finish() == [
        "DECLINED insufficient funds: debit account 'alice'"]
    assert get_balance(cluster, "alice") == 30


@pytest.mark.parametrize("language", ["python"])
def test_clearing_day(cluster, start_example):
    assert start_example("clearing_day", "d1").finish() == [
        "rent: settled", "car: DECLINED insufficient funds: debit account 'd1:position:north'",
        "invoice: settled", "wrong-payee: released", "unanswered: open",
        "after-default: DECLINED blocked: debit account 'd1:position:west'", "unanswered: expired",
        "after-cut-off: DECLINED blocked: debit account 'd1:position:south'",
        "statement of d1:position:north", "  d1:rent -700 = -700", "  d1:invoice +250 = -450",
        "  d1:refund +100 = -350", "  d1:net +350 = 0", "north has 9650",
        "statement of d1:position:south", "  d1:rent +700 = 700", "  d1:refund -100 = 600",
        "  d1:net -600 = 0", "south has 10600",
        "statement of d1:position:west", "  d1:invoice -250 = -250", "  d1:net +250 = 0", "west has 9750"]
    cluster.verify_replicas()


@has_short_hold_timeout
def test_resolve_unknown_outcome(cluster, start_example):
    assert start_example("resolve_unknown_outcome", "t1", "bob", "alice", 30).finish() == ["committed"]
    assert start_example("resolve_unknown_outcome", "t2", "alice", "bob", 31).finish() == ["declined"]

    def start_failing_attempt(transfer_id):
        program = start_example("resolve_unknown_outcome", transfer_id, "bob", "alice", 30)
        wait_until(lambda: "resolving after" in program.read_errors(), f"the attempt of {transfer_id} fails")
        return program

    # The primary answers a confirmed id even without a quorum, so this attempt must not reach it.
    cluster.pause_processes("nodes")
    program = start_failing_attempt("t1")
    cluster.resume_processes("nodes")
    assert program.finish() == ["committed"]

    cluster.wait_until_healthy()
    cluster.change_link("main", "dr", "--cut")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    assert start_example("resolve_unknown_outcome", "t1", "bob", "alice", 30).finish() == ["committed"]
    program = start_failing_attempt("t3")
    cluster.change_link("main", "dr", "--heal")
    assert program.finish() == ["voided"]
    assert get_balance(cluster, "alice") == 30


@has_short_hold_timeout
def test_resolve_unknown_outcome_reports_the_outcome_of_its_own_arguments(cluster, start_example):
    cluster.connect_primary().run_pipeline([("TRANSFER", "paid", "bob", "alice", 1),
                                            ("TRANSFER", "unpaid", "alice", "bob", 2)])
    cluster.pause_processes("nodes")
    declined, *conflicting = programs = [
        start_example("resolve_unknown_outcome", *arguments) for arguments in
        [("unpaid", "alice", "bob", 2), ("unpaid", "bob", "alice", 2), ("paid", "bob", "alice", 50)]]
    wait_until(lambda: all("resolving after" in program.read_errors() for program in programs),
               "the attempts fail")
    cluster.resume_processes("nodes")
    assert declined.finish() == ["declined"]
    for program in conflicting:
        wait_until(lambda: program.read_lines() or "CONFLICT" in program.read_errors(), "the id is resolved")
        assert program.read_lines() == []


def test_resolve_unknown_outcome_repeats_after_tryagain(shared_cluster, start_program, language):
    replies = {b"BEFORE": [b"-UNKNOWN not confirmed\r\n"],
               b"TRANSFER.RESOLVE": [b"-TRYAGAIN no payload\r\n", b"*2\r\n$6\r\nstatus\r\n$6\r\nvoided\r\n"]}

    class GatewayMock(socketserver.StreamRequestHandler):
        def handle(self):
            while header := self.rfile.readline():
                lines = [self.rfile.readline().strip() for _ in range(2 * int(header[1:]))]
                self.wfile.write(replies.get(lines[1], [b"+OK\r\n"]).pop(0))

    interpreter, suffix = (PYTHON, "py") if language == "python" else ("node", "js")
    with socketserver.TCPServer(("127.0.0.1", 0), GatewayMock) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        program = start_program(
            shared_cluster, "env", f"SITELOG_GATEWAY=127.0.0.1:{server.server_address[1]}", interpreter,
            EXAMPLES / language / f"resolve_unknown_outcome.{suffix}", "t1", "bob", "alice", 1)
        assert program.finish() == ["voided"]


def test_read_own_write(cluster, start_example):
    cluster.connect_primary().run_command("TRANSFER", "t1", "bob", "alice", 30)
    assert start_example("read_own_write", "t2", "alice", "bob", 10).finish() == [
        f"bob has {OPENING_BALANCE - 20}"]

    for node in cluster.get_status()["nodes"]:
        if node["role"] == "standby":
            cluster.run_admin_command("replay", "pause", "--node", node["name"])
    assert start_example("read_own_write", "t3", "alice", "bob", 10).finish() == [
        f"bob has {OPENING_BALANCE - 10}"]


def test_raise_overdraft_loses_no_concurrent_update(cluster, start_example):
    programs = [start_example("raise_overdraft", "alice", OPENING_BALANCE) for _ in range(5)]
    assert sorted(program.finish() for program in programs) == [
        [f"alice has an overdraft of {count * OPENING_BALANCE}"] for count in range(1, 6)]


def test_gateway_address_may_be_ipv6(shared_cluster, start_program, language):
    address = shared_cluster.get_address("gateway").replace("127.0.0.1", "[::ffff:127.0.0.1]")
    interpreter, suffix = (PYTHON, "py") if language == "python" else ("node", "js")
    program = start_program(shared_cluster, "env", f"SITELOG_GATEWAY={address}", interpreter,
                            EXAMPLES / language / f"transfer.{suffix}", language, "nobody", "nobody", 1)
    assert program.finish() == ["DECLINED unknown account: debit account 'nobody'"]


def read_consumer_balances(language, path):
    """Returns the snapshot's balances plus the transfers that the consumer has stored since."""
    if language == "python":
        with contextlib.closing(sqlite3.connect(path, timeout=30)) as database:
            rows = database.execute("SELECT * FROM snapshot UNION ALL SELECT debit, -amount FROM statement "
                                    "UNION ALL SELECT credit, amount FROM statement").fetchall()
    else:
        state = json.loads(path.read_text())
        rows = [(account.encode(errors="surrogateescape"), amount)
                for account, amount in state["snapshot"] + state["totals"]]
    balances = {}
    for account, amount in rows:
        balances[account] = balances.get(account, 0) + int(amount)
    return balances


def test_snapshot_and_follow(cluster, load, start_example, language, tmp_path):
    cluster.connect_primary().run_pipeline([("ACCOUNT.CREATE", f"idle{index}") for index in range(1500)])
    binary_ids = [b"\0\xc8", b"\0\xc9", "\0\xc8".encode(), "\0\ufffd".encode()]
    cluster.connect_primary().run_pipeline([("ACCOUNT.CREATE", name, "BALANCE", 9) for name in binary_ids])
    path = tmp_path / "state"
    for _ in range(3):
        consumer = start_example("snapshot_and_follow", path)
        consumer.wait_for_lines(1)
        load.wait_for_confirmations()
        consumer.close()
    start_example("snapshot_and_follow", path).wait_for_lines(1)
    cluster.kill_processes("main1")
    load.wait_for_confirmations()
    cluster.start_processes("main1")
    load.finish_and_verify()

    primary = cluster.connect_primary()
    primary.run_command("TRANSFER", "declined", "alice", "bob", 1)
    assert is_position(primary.run_command("TRANSFER", "binary", *binary_ids[:2], 7))
    assert is_position(primary.run_command("TRANSFER.BATCH", "batch", "bob", "alice", 5, "alice", "idle0", 2))
    accounts = map(parse_map, primary.run_command("ACCOUNT.SCAN", 0, "COUNT", 10000)[2])
    expected_balances = {account["id"]: account["balance"] for account in accounts}
    wait_until(lambda: read_consumer_balances(language, path)[b"idle0"] != 0, "the last transfer is consumed")
    assert read_consumer_balances(language, path) == expected_balances
