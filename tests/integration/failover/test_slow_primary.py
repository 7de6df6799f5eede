"""A primary that is slow but alive, under load."""


def test_primary_with_a_slow_disk_is_replaced_and_history_says_why(make_cluster, start_load):
    cluster = make_cluster("--slow-disks")
    load = start_load(cluster)
    old_epoch = cluster.get_status()["epoch"]
    cluster.run_cluster_command("disk", "main1", "main2", "--delay-ms", 200)
    assert cluster.wait_for_new_epoch(old_epoch)["primary"] in ("main3", "main4")
    assert "primary main1 was slow" in cluster.run_admin_command("history").stdout
    cluster.run_cluster_command("disk", "main1", "main2", "--heal")
    load.finish_and_verify()
