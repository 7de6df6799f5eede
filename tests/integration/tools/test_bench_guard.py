"""`sitelog bench` creates money, so it must refuse a ledger that is in use."""

from ..support.resp import is_position, parse_map

SHORT_RUN = ("bench", "--rate", 100, "--seconds", 0.1, "--accounts", 20, "--connections", 2)


def list_account_ids(client, *options):
    _, _, accounts = client.run_command("ACCOUNT.SCAN", 0, "COUNT", 1000, *options)
    return [parse_map(account)["id"] for account in accounts]


def test_bench_refuses_a_ledger_with_real_accounts(make_cluster):
    cluster = make_cluster("--sites", "main=2,dr=1")
    for prefix, workload in (("a", "history"), ("m", "reserve"), ("z", "transfer")):
        cluster.run_admin_command(*SHORT_RUN, "--account-prefix", prefix, "--workload", workload)
    client = cluster.connect_primary()
    assert list_account_ids(client, "FROM", "z:8") == [b"z:8", b"z:9"]

    # Each id sorts before the previous one, so it is the first that the check finds.
    for account_id in ("zoe", "customer:0", "0"):
        assert is_position(client.run_command("ACCOUNT.CREATE", account_id, "BALANCE", 100))
        account_ids = list_account_ids(client)
        result = cluster.run_admin_command(*SHORT_RUN, check=False)
        assert result.returncode == 1
        assert f"'{account_id}'" in result.stderr and "--allow-real-accounts" in result.stderr
        assert list_account_ids(client) == account_ids

    assert cluster.run_json_command(*SHORT_RUN, "--allow-real-accounts")["confirmed_per_second"] > 0
