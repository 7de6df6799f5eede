"""A cluster whose record has reached etcd's limit for a request, as docs/runbooks.md describes."""

import base64
import json
import re
import subprocess
import urllib.request

from ..support.cluster import REPOSITORY_ROOT

RECORD_KEY = base64.b64encode(b"/sitelog/record").decode()
KIB = 1024
REMEDY = "raise etcd's --max-request-bytes"


def call_etcd(cluster, method, **request):
    url = f"http://{cluster.get_address('etcd1')}/v3/kv/{method}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, json.dumps(request).encode(), timeout=30) as response:
        return json.load(response)


def convert_record(direction, data):
    command = ["protoc", f"--{direction}=sitelog.consensus.ClusterRecord", "consensus/record.proto"]
    return subprocess.run(command, input=data, cwd=REPOSITORY_ROOT / "src", capture_output=True,
                          check=True).stdout


def extend_history(cluster, byte_count):
    """Archives epochs of 10 bytes on a cluster without writes, and leaves a claim for the monitors."""
    cluster.kill_processes("monitors")
    record = base64.b64decode(call_etcd(cluster, "range", key=RECORD_KEY)["kvs"][0]["value"])
    text = convert_record("decode", record).decode()
    entry = re.search(r"^history \{(.*?)^\}", text, re.MULTILINE | re.DOTALL)[1]
    epoch, count = int(re.search(r"epoch: (\d+)", entry)[1]), byte_count // 10
    archive = (f"archive {{ shared_fields {{{entry}}} shared_field_indexes: {[0] * count} "
               f"epoch_deltas: {[epoch] + [1] * (count - 1)} start_lsn_deltas: {[0] * count} "
               f"unix_time_deltas_s: {([2**42, -2**42] * count)[:count]} }}")
    text = re.sub(r"^(epoch|  epoch): \d+", rf"\1: {epoch + count}", text, flags=re.MULTILINE)
    text = re.sub(r"^(version|fence_epoch): \d+", rf"\1: {epoch + count + 1}", text, flags=re.MULTILINE)
    value = convert_record("encode", (text + archive).encode())
    call_etcd(cluster, "put", key=RECORD_KEY, value=base64.b64encode(value).decode())
    cluster.start_processes("monitors")
    return epoch + count


def test_full_record_warns_and_refuses_changes_but_allows_failover(cluster, start_load):
    assert "Warning" not in cluster.run_admin_command("status").stdout
    cluster.wait_for_new_epoch(extend_history(cluster, 755 * KIB))
    status = cluster.wait_until_healthy()
    load = start_load(cluster)
    assert status["record_bytes"] > status["max_record_bytes"] and REMEDY in status["failover_blocker"]
    doctor = cluster.run_admin_command("doctor", check=False)
    assert doctor.returncode != 0 and REMEDY in doctor.stdout
    assert REMEDY in cluster.run_admin_command("switchover", "--to", "dr1", check=False).stderr
    assert cluster.get_status()["fence_epoch"] == status["epoch"]

    cluster.kill_processes(status["primary"])
    cluster.wait_for_new_epoch(status["epoch"])
    cluster.start_processes("all")
    load.finish_and_verify()


def test_blocked_recovery_names_the_remedy_and_finishes_after_it(cluster, monkeypatch):
    epoch = extend_history(cluster, 800 * KIB)
    cluster.wait_for_status(lambda status: REMEDY in status["reason"], "status names the remedy")

    monkeypatch.setenv("ETCD_MAX_REQUEST_BYTES", str(2048 * KIB))
    for name in ("etcd1", "etcd2", "etcd3"):
        cluster.kill_processes(name)
        cluster.start_processes(name)
    cluster.wait_for_new_epoch(epoch)
    cluster.wait_until_healthy()
    assert cluster.connect_primary().run_command("SET", "key", "value") == b"OK"

    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace("[etcd]\n", '[etcd]\nmax_request_bytes = "2MiB"\n'))
    cluster.kill_processes("monitors")
    cluster.start_processes("monitors")
    cluster.wait_for_status(lambda status: not status["failover_blocker"], "failover is available")
    assert "Warning:" in cluster.run_admin_command("status").stdout
    cluster.run_admin_command("switchover", "--to", "dr1")
