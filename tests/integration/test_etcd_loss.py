"""etcd loses or rewinds its data, and the operator's commands must not start another history unnoticed."""

from .support.cluster import NODES


def test_init_needs_every_node_to_answer(cluster):
    assert cluster.connect_primary().run_command("SET", "key", "confirmed") == b"OK"
    cluster.kill_processes("nodes", "monitors")
    empty_nodes = ("main2", "main3", "dr1")
    cluster.wipe_processes("etcd", *empty_nodes)
    cluster.start_processes("etcd", "monitors", *empty_nodes)

    status = cluster.wait_for_status(lambda status: "etcd has no cluster record" in status["reason"]
                                     or "sitelog init" in status["next_command"], "a monitor has read etcd")
    assert status["next_command"].startswith("start those nodes")
    assert "main1, main4, dr2 did not answer" in cluster.run_admin_command("init", check=False).stderr

    cluster.start_processes("nodes")
    cluster.wait_for_status(lambda status: "store rebuild" in status["next_command"], "status advises it")
    cluster.run_admin_command("store", "rebuild")
    cluster.wait_until_writable()
    assert cluster.connect_primary().run_command("GET", "key") == b"confirmed"


def test_status_advises_init_once_every_node_is_empty(cluster):
    cluster.kill_processes("monitors")
    cluster.wipe_processes("etcd", *NODES)
    cluster.start_processes("etcd", "monitors", *NODES)
    cluster.wait_for_status(lambda status: "sitelog init" in status["next_command"], "status advises it")
    cluster.run_admin_command("init")
    cluster.wait_until_writable()
