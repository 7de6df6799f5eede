"""Destroys one site after the other, so that the old payloads are lost."""

from .cluster import DR_NODES, require_condition, wait_until


def return_dr_without_old_payloads(cluster):
    """Destroys both `dr` nodes, and restarts them behind a slow link. Returns once they are voters."""
    cluster.run_cluster_command("wipe", "dr1", "dr2")
    cluster.run_cluster_command("link", "main", "dr", "--bandwidth-mbit", 8)
    cluster.run_cluster_command("start", "dr1", "dr2")
    cluster.wait_until_healthy(100)


def finish_payload_copy(cluster):
    cluster.run_cluster_command("link", "main", "dr", "--heal")
    require_condition(
        wait_until(lambda: cluster.run_admin_command("verify").returncode == 0, 60, 1), "verify kept failing"
    )


def replace_main_nodes(cluster):
    """Destroys both `main` nodes and restarts them empty. Returns the primary of the healthy cluster."""
    cluster.run_cluster_command("wipe", "main1", "main2")
    require_condition(
        wait_until(lambda: cluster.get_status()["primary"] in DR_NODES, 40), "dr got no primary"
    )
    cluster.run_cluster_command("link", "main", "dr", "--heal")
    cluster.run_cluster_command("start", "main1", "main2")
    cluster.wait_until_healthy(60)
    return cluster.get_status()["primary"]
