"""After old payloads are lost with a site, a consumer of the change feed gets TRYAGAIN for ever, even with
NOPAYLOAD.

The control lets `dr` copy the old payloads before `main` is destroyed.
"""

from ..support.cluster import STABLE_SETTINGS, ErrorReply, require_condition, run_script, wait_until
from ..support.payload_loss import finish_payload_copy, replace_main_nodes, return_dr_without_old_payloads

OBSERVATION_SECONDS = 45


def run_scenario(cluster, options):
    cluster.start_cluster("--sites", "main=2,dr=2", settings=STABLE_SETTINGS)
    cluster.wait_until_healthy()
    cluster.create_accounts()
    cluster.confirm_transfers("main1", "old", 600, 100_000)
    consumer_position = cluster.confirm_transfers("main1", "consumed", 1, 0)["consumed0"]
    cluster.confirm_transfers("main1", "unconsumed", 100, 0)  # These have no payload.
    return_dr_without_old_payloads(cluster)
    if options.control:
        finish_payload_copy(cluster)
    primary = replace_main_nodes(cluster)
    cluster.confirm_transfers(primary, "new", 1, 0)
    replies = {}

    def query_nodes():
        """Returns a node that gives transactions, or says with TRIMMED where the feed continues."""
        for name in ["main1", "main2", "dr1", "dr2"]:
            reply = replies[name] = cluster.try_command(
                name, "LOG.READ", consumer_position, "NOPAYLOAD", timeout=5
            )
            if (isinstance(reply, list) and reply) or (
                isinstance(reply, ErrorReply) and reply.get_code() == "TRIMMED"
            ):
                return name

    if name := wait_until(query_nodes, OBSERVATION_SECONDS, 1):
        return False, f"{name} answered LOG.READ with {str(replies[name])[:80]}"
    require_condition(cluster.is_healthy(), "the cluster became unhealthy")
    return (
        True,
        (
            f"no node served LOG.READ NOPAYLOAD or said TRIMMED in {OBSERVATION_SECONDS} s; the primary says"
            f" {replies[primary]!r}"
        ),
    )


run_script(__doc__, run_scenario)
