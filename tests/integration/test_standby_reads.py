"""A standby that cannot advance does not pass for one that has seen every commit."""

from .support.polling import wait_until


def test_log_read_is_redirected_while_replay_is_paused(cluster):
    primary, standby = cluster.open_connection("main1"), cluster.open_connection("main2")
    _, position = primary.run_pipeline([("SET", "key", "old"), ("POSITION",)])
    assert standby.run_command("AFTER", position, "GET", "key") == b"old"
    cluster.run_admin_command("replay", "pause", "--node", "main2")
    assert primary.run_command("SET", "key", "new") == b"OK"
    wait_until(lambda: standby.run_command("LOG.READ", position) != [], "a reply other than an empty page")
    assert standby.run_command("LOG.READ", position).message == f"REDIRECT {cluster.get_address('main1')}"

    cluster.run_admin_command("replay", "resume", "--node", "main2")
    wait_until(lambda: isinstance(standby.run_command("LOG.READ", position), list), "a page")
    assert len(standby.run_command("LOG.READ", position, "BLOCK", 0)) == 1
