"""One host's configuration file cannot change the cluster, and a difference between files is reported."""

import os
import pty
import subprocess
import time

from ..support.cluster import BINARY, DEFAULT_RULE, DR_NODES, run_sitelog
from ..support.http import fetch_metrics, fetch_path
from ..support.polling import wait_until
from ..support.resp import is_position

RETENTION = "storage.payload_retention"


def restart_with_own_file(cluster, name, *replacements):
    """Only the process `name` reads the file with the (old text, new text) replacements."""
    original_text = text = cluster.config_path.read_text()
    for old_text, new_text in replacements:
        assert old_text in text
        text = text.replace(old_text, new_text, 1)
    cluster.kill_processes(name)
    cluster.config_path.write_text(text)
    log_length = len(cluster.read_log(name))
    cluster.start_processes(name)
    wait_until(lambda: len(cluster.read_log(name)) > log_length, f"{name} has read its file")
    cluster.config_path.write_text(original_text)


def move_node(name, old_site, new_site):
    return f'name = "{name}"\nsite = "{old_site}"', f'name = "{name}"\nsite = "{new_site}"'


def has_payload(cluster):
    return b"the payload" in cluster.connect_primary().run_command("TRANSFER.GET", "first")


def answer_prompt(cluster, answer, *arguments):
    """Runs a command on a terminal, and returns its exit status."""
    controller, terminal = pty.openpty()
    try:
        os.write(controller, f"{answer}\n".encode())
        command = [BINARY, *arguments, "--config", cluster.config_path]
        return subprocess.run(command, stdin=terminal).returncode
    finally:
        os.close(controller)
        os.close(terminal)


def test_only_a_confirmed_command_shortens_the_retention(cluster):
    assert all(map(is_position, cluster.connect_primary().run_pipeline([
        ("ACCOUNT.CREATE", "payer", "BALANCE", 10), ("ACCOUNT.CREATE", "payee"),
        ("TRANSFER", "first", "payer", "payee", 1, "the payload")])))
    restart_with_own_file(cluster, "main2", (
        "[storage]\n", '[storage]\npayload_retention = "1s"\nmin_log_bytes = "2GiB"\nscrub_rate = "1MiB"\n'))
    wait_until(lambda: cluster.run_admin_command("switchover", "--to", "main2", check=False).returncode == 0,
               "main2 has reconnected and is the primary")
    time.sleep(4)  # The file's retention, and two passes of the expiry.
    assert has_payload(cluster)

    shared_difference, cluster_difference = cluster.get_status()["setting_differences"]
    assert shared_difference["file_values"]["2GiB"] == ["main2"]
    assert cluster_difference["record_value"] == "forever"
    assert cluster_difference["file_values"] == {"1s": ["main2"]}
    for command in (["status"], ["doctor"], ["settings", "show"]):
        assert shared_difference["message"] in cluster.run_admin_command(*command, check=False).stdout
    assert fetch_metrics(cluster, "monitor1")["cluster_differing_settings"] == 1

    for setting, expected_message in [
            (f"{RETENTION}=1M", "ambiguous"), (f"{RETENTION}=1m", "ambiguous"),
            ("storage.memory_bytes=1GiB", "not a cluster setting"), (f"{RETENTION}=2s", "--erase-payloads"),
            ("timeouts.heartbeat_interval=1h", '"10ms" to "10s"'), (RETENTION, "expected KEY=VALUE")]:
        result = subprocess.run([BINARY, "settings", "set", setting, "--config", cluster.config_path],
                                stdin=subprocess.DEVNULL, capture_output=True, text=True)
        assert result.returncode == 1 and expected_message in result.stderr
    assert answer_prompt(cluster, "yes", "settings", "set", f"{RETENTION}=2s") == 1
    previews = [cluster.run_json_command("settings", "set", f"{RETENTION}={value}", "--dry-run")
                for value in ("2s", "1h")]
    assert [preview["erased_payloads"]["log_bytes"] > 0 for preview in previews] == [True, False]
    assert cluster.run_json_command("settings", "show")["settings"][RETENTION] == "forever"

    cluster.run_admin_command("settings", "set", f"{RETENTION}=60min", "--erase-payloads")
    assert cluster.run_json_command("history")["epochs"][-1]["cause"] == f"settings set {RETENTION}=1h"
    assert cluster.run_json_command("settings", "set", f"{RETENTION}=2h")["erased_payloads"] is None
    assert has_payload(cluster)
    assert answer_prompt(cluster, "erase", "settings", "set", f"{RETENTION}=2s") == 0
    wait_until(lambda: not has_payload(cluster), "the payload expires")


def test_running_monitors_use_a_changed_timeout(make_cluster):
    cluster = make_cluster(settings={"timeouts.failure_timeout": "1h"})
    cluster.start_cluster(settings={"timeouts.failure_timeout": "2s"})  # Runs `settings set`.
    status = cluster.wait_until_healthy()
    cluster.pause_processes(status["primary"])
    cluster.wait_for_new_epoch(status["epoch"])


def test_a_site_counts_only_once_the_operator_states_it(cluster, tmp_path):
    typo = move_node("main4", "main", "mian")
    typo_path = tmp_path / "typo.toml"
    typo_path.write_text(cluster.config_path.read_text().replace(*typo))
    assert "mian (main4)" in run_sitelog("init", "--config", typo_path, check=False).stderr
    result = run_sitelog("init", "--sites", "main,mian,dr", "--config", typo_path, check=False)
    assert "already initialized" in result.stderr
    cluster.connect_primary().run_command("SET", "key", 1)
    cluster.run_admin_command("backup", "--to", tmp_path / "backups")
    assert "mian (main4)" in run_sitelog("restore", "--from", tmp_path / "backups", "--node", "main1",
                                         "--config", typo_path, check=False).stderr
    assert "in its own file" in cluster.run_admin_command("member", "set", "main4", "--site", "mian",
                                                          check=False).stderr
    cluster.run_admin_command("member", "remove", "main4")
    result = run_sitelog("member", "add", "main4", "--config", typo_path, check=False)
    assert result.returncode == 1 and 'did you mean "main"' in result.stderr

    # The running main4 has the right site, and dr1 has moved to the primary's. Neither may count as remote.
    run_sitelog("member", "add", "main4", "--site", "mian", "--config", typo_path)
    restart_with_own_file(cluster, "dr1", move_node("dr1", "dr", "main"))
    for name in ("main4", "dr1"):
        wait_until(lambda: "NOT COUNTED" in str(cluster.get_node_status(name)["notes"]), f"{name} is refused")
    assert fetch_path(cluster, "dr1", "/health")[0] == 503
    assert "member set dr1 --site main" in cluster.run_admin_command("doctor", check=False).stdout
    cluster.kill_processes("dr2")
    cluster.wait_for_status(lambda status: not status["writable"], "writes stop")
    assert not is_position(cluster.connect_primary().run_command("ACCOUNT.CREATE", "unconfirmed"))

    cluster.start_processes("dr2")
    cluster.wait_until_writable()
    for name in ("main4", "dr1"):
        cluster.run_admin_command("member", "set", name, "--site", "main")
    nodes = cluster.wait_until_healthy()["nodes"]
    assert [node["name"] for node in nodes if node["site"] != "main"] == ["dr2"]


def test_every_report_shows_a_manually_weakened_rule(cluster):
    def assert_reports(survives_site_loss):
        assert cluster.get_status()["survives_site_loss"] == survives_site_loss
        assert ("AT RISK" in cluster.run_admin_command("status", check=False).stdout) != survives_site_loss
        metrics = fetch_metrics(cluster, cluster.find_active_monitor())
        assert metrics["cluster_survives_site_loss"] == survives_site_loss
        text = cluster.run_admin_command("doctor", check=False).stdout
        assert ("survive the loss of any one site" in text) == survives_site_loss
        assert ("can lose confirmed writes" in text) != survives_site_loss

    cluster.kill_processes(*DR_NODES)
    cluster.run_admin_command("rule", "set", "ANY 1 OF standbys")
    assert_reports(survives_site_loss=False)
    cluster.start_processes(*DR_NODES)
    cluster.wait_until_healthy()
    cluster.run_admin_command("rule", "set", DEFAULT_RULE)
    assert_reports(survives_site_loss=True)


def test_doctor_finds_a_host_with_another_password(make_cluster):
    def get_finding():
        findings = cluster.run_json_command("doctor", check=False)["findings"]
        return next(item for item in findings if (item["check"], item["subject"]) == ("password", "admin"))

    cluster = make_cluster("--tls")
    wait_until(lambda: get_finding()["result"] == "ok", "every process accepts the password")
    password = (cluster.directory / "tls/admin.password").read_text().strip()
    (cluster.directory / "tls/windows.password").write_text(f"{password}\r\n", encoding="utf-8-sig")
    restart_with_own_file(cluster, "dr1", ("admin.password", "windows.password"))
    wait_until(lambda: get_finding()["result"] == "ok", "dr1 accepts the password")
    (cluster.directory / "tls/other.password").write_text("another password\n")
    restart_with_own_file(cluster, "dr2", ("admin.password", "other.password"))
    wait_until(lambda: get_finding()["message"].endswith("rejected by dr2"), "doctor names dr2")
