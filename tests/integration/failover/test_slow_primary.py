"""A primary that is slow but alive, under load."""


def test_primary_with_a_slow_disk_is_replaced_and_history_says_why(make_cluster, start_load):
    cluster = make_cluster("--slow-disks", settings={"replication.replace_slow_primary": "true"})
    load = start_load(cluster)
    old_epoch = cluster.get_status()["epoch"]
    cluster.run_cluster_command("disk", "main1", "main2", "--delay-ms", 200)
    assert cluster.wait_for_new_epoch(old_epoch)["primary"] in ("main3", "main4")
    assert "primary main1 was slow" in cluster.run_admin_command("history").stdout
    cluster.run_cluster_command("disk", "main1", "main2", "--heal")
    load.finish_and_verify()


def test_slow_primary_is_only_reported_if_its_replacement_is_disabled(make_cluster, start_load):
    cluster = make_cluster("--slow-disks", settings={"replication.replace_slow_primary": "false"})
    load = start_load(cluster)
    cluster.run_cluster_command("disk", "main1", "--delay-ms", 200)
    cluster.wait_for_status(lambda status: "replace_slow_primary is false" in status["slow_primary"],
                            "the status says why the slow primary stays")
    load.wait_for_confirmations()
    assert cluster.get_status()["epoch"] == 1
    cluster.run_cluster_command("disk", "main1", "--heal")
    load.finish_and_verify()
