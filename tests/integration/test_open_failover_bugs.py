"""Open bugs in the decision to replace a primary. Each has a file in journal/."""

from .support.known_bugs import expect_known_bug

# Three times the default `failure_timeout`.
FAILOVER_TIMEOUT = 15


def test_hidden_primary_that_needs_a_paused_replay_is_replaced(make_cluster):
    cluster = make_cluster("--sites=main=2,dr=2", "--rule=ANY 1 OF local AND ANY 1 OF remote",
                           "--ack=main2=replayed", "--intra-site-links")
    assert cluster.get_status()["primary"] == "main1"
    cluster.change_link("main1", "monitors", "--cut")
    cluster.wait_for_status(lambda status: "cut off from the primary" in str(status), "main1 is hidden")
    cluster.run_admin_command("replay", "pause", "--node", "main2")
    cluster.open_connection("main1").send_command("SET", "key", "value")
    # A primary in dr has a commit set: the other node of dr, and main1.
    with expect_known_bug("hidden-primary-with-paused-replay-stays"):
        cluster.wait_for_status(lambda status: status["primary"] in ("dr1", "dr2"), "dr has the primary",
                                timeout=FAILOVER_TIMEOUT)
