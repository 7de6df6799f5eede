"""One host's file lacks the [[archive]] tables, and `status`, `doctor` and `settings show` report nothing.

That node trims archived log like the others, but cannot read it back. The control gives its file another
`replication.max_spare_lag` instead, which must be reported.
"""

import json
import os
import re
import time

from ..support.cluster import ErrorReply, require_condition, run_script, wait_until


def restart_with_file(cluster, name, edit_text):
    with open(cluster.config_path) as file:
        text = file.read()
    cluster.run_cluster_command("terminate", name)
    with open(cluster.config_path, "w") as file:
        file.write(require_condition(edit_text(text) != text and edit_text(text), "the edit changed nothing"))
    cluster.run_cluster_command("start", name)
    with open(cluster.config_path, "w") as file:
        file.write(text)
    cluster.wait_until_healthy()


def remove_archive_tables(text):
    return re.sub(r"\[\[archive\]\]\n(\w+ = .*\n)+", "", text)


def list_reports(cluster, name):
    status = cluster.get_status()
    findings = json.loads(cluster.run_admin_command("doctor", "--json").stdout)["findings"]
    texts = [
        *status.get("warnings", []),
        *(status.get("archive") or {}).get("problems", []),
        *cluster.get_node_status(name).get("notes", []),
        *(
            f"{item['subject']} {item['message']}"
            for item in findings
            if item["result"] != "ok" and item["check"] == "cluster"
        ),
        cluster.run_admin_command("settings", "show").stdout,
    ]
    return [text for text in texts if name in text]


def is_trimmed(cluster, name):
    cluster.try_command("main1", "SET", "filler", os.urandom(500_000), timeout=5)
    return cluster.get_node_status(name).get("log_start_lsn", 0) > 4_000_000


def run_scenario(cluster, options):
    cluster.start_cluster(
        "--archive",
        settings=[
            "storage.segment_bytes=1MiB",
            "storage.local_log_bytes=1MiB",
            "storage.min_log_bytes=1MiB",
            "timeouts.silence_timeout=5s",
        ],
    )
    cluster.wait_until_healthy()
    cluster.create_accounts()
    if options.control:
        restart_with_file(
            cluster,
            "main2",
            lambda text: text.replace("[storage]", '[replication]\nmax_spare_lag = "64MiB"\n[storage]'),
        )
    else:
        restart_with_file(cluster, "main2", remove_archive_tables)
    cluster.confirm_transfers("main1", "t", 2000)
    if reports := wait_until(lambda: list_reports(cluster, "main2"), 35, 2):
        return False, f"the difference is reported: {reports[0][:120]}"
    wait_until(lambda: is_trimmed(cluster, "main2"), 40, 1)
    restart_with_file(cluster, "main2", remove_archive_tables)  # Drops the log that it still has in memory.
    require_condition(
        cluster.run_admin_command("switchover", "--to", "main2").returncode == 0, "the switchover failed"
    )
    time.sleep(1)
    replies = [
        cluster.try_command("main2", "TRANSFER.GET", f"t{index}", timeout=10) for index in range(0, 2000, 100)
    ]
    errors = [reply for reply in replies if isinstance(reply, ErrorReply)]
    return (
        True,
        (
            f"nothing named main2 for 35 s; as the primary, it refuses {len(errors)} of {len(replies)} old"
            f" reads: {errors[:1]}"
        ),
    )


run_script(__doc__, run_scenario)
