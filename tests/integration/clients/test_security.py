"""TLS, passwords and roles on a cluster that `cluster up --tls` created."""

import contextlib
import re
import shutil
import socket
import ssl
import stat
import struct
import subprocess

import pytest
import redis
import redis.sentinel

from ..support.cluster import run_sitelog
from ..support.directories import MONITORS
from ..support.polling import wait_until
from ..support.resp import Connection, parse_address

RPC_CONNECTION_LIMIT = 128


@pytest.fixture
def cluster(make_cluster):
    return make_cluster("--tls")


def make_client_options(cluster, user=None):
    options = {"ssl": True, "ssl_ca_certs": str(cluster.directory / "tls/ca.crt"), "ssl_check_hostname": True,
               "socket_timeout": 30}
    if user:
        options.update(username=user, password=read_password(cluster, user))
    return options


def read_password(cluster, user):
    return (cluster.directory / f"tls/{user}.password").read_text().strip()


def connect_client(cluster, name, user=None, **overrides):
    options = {**make_client_options(cluster, user), **overrides}
    return redis.Redis(*parse_address(cluster.get_address(name)), **options)


def open_tls_socket(cluster, name, kind, identity="admin"):
    directory = cluster.directory / "tls"
    context = ssl.create_default_context(cafile=directory / "ca.crt")
    context.load_cert_chain(directory / f"{identity}.crt", directory / f"{identity}.key")
    host, port = parse_address(cluster.get_address(name, kind))
    return context.wrap_socket(socket.create_connection((host, port), 30), server_hostname=host)


def fetch_certificate(cluster, name, kind):
    """Returns the DER certificate that a new connection to that port of the process `name` is shown."""
    with open_tls_socket(cluster, name, kind) as connection:
        return connection.getpeercert(binary_form=True)


def encode_field(number, value):
    """Returns a length-delimited protobuf field of less than 128 bytes."""
    return bytes([number << 3 | 2, len(value)]) + value


@contextlib.contextmanager
def open_rpc_connection(cluster, caller, name):
    """Yields the socket, and a function that makes a call as described in docs/peer-protocol.md."""
    with open_tls_socket(cluster, name, "peer", caller) as connection, connection.makefile("rb") as reader:
        def exchange_frames(kind, body):
            connection.sendall(kind + struct.pack("<I", len(body)) + body)
            return reader.read(struct.unpack("<4xI", reader.read(8))[0])

        version_and_purpose = b"\x08\x05\x10\x03"
        hello = version_and_purpose + encode_field(3, caller.encode()) + encode_field(4, name.encode())
        assert exchange_frames(b"SLOG", hello) == b""
        yield connection, lambda request: exchange_frames(struct.pack("<I", 5), request)


def call_as(cluster, caller, name, request):
    """Returns the encoded response."""
    with open_rpc_connection(cluster, caller, name) as (_, call):
        return call(request)


def copy_identity(directory, source, target):
    for suffix in ("crt", "key"):
        shutil.copyfile(directory / f"{source}.{suffix}", directory / f"{target}.{suffix}")


def test_nodes_and_monitors_require_tls_and_a_password(cluster):
    for name in ("main1", "monitor1"):
        with Connection(cluster.get_address(name)) as connection, contextlib.suppress(ConnectionError):
            connection.send_command("PING")
            pytest.fail(f"{name} answered {connection.read_reply()!r} without TLS")
        with pytest.raises(redis.AuthenticationError):
            connect_client(cluster, name).info()
        with pytest.raises(redis.ResponseError, match="WRONGPASS"):
            connect_client(cluster, name, "reader", password="wrong").info()
        assert connect_client(cluster, name, "reader").ping()


def test_roles_limit_commands_and_secrets_stay_private(cluster):
    primary = cluster.get_status()["primary"]
    reader, writer, admin = (connect_client(cluster, primary, user) for user in ("reader", "writer", "admin"))
    assert writer.set("key", "value")
    for command in (("SET", "key", "other"), ("DEL", "key"), ("TRANSFER.RESOLVE", "id")):
        with pytest.raises(redis.exceptions.NoPermissionError):
            reader.execute_command(*command)
    assert reader.get("key") == b"value"
    with pytest.raises(redis.exceptions.NoPermissionError):
        writer.client_list()
    assert admin.client_list()

    public_text = cluster.config_path.read_text() + "".join(map(cluster.read_log, cluster.list_processes()))
    assert not any(read_password(cluster, user) in public_text for user in ("reader", "writer", "admin"))
    secret_paths = [*cluster.directory.glob("tls/*.key"), *cluster.directory.glob("tls/*.password")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in secret_paths} == {0o600}


def test_stock_client_follows_a_failover_over_tls(cluster):
    options = make_client_options(cluster, "writer")
    monitors = [parse_address(cluster.get_address(name)) for name in cluster.list_running("monitor")]
    client = redis.sentinel.Sentinel(monitors, sentinel_kwargs=options, **options).master_for("sitelog")
    assert client.set("key", "before")
    status = cluster.get_status()
    cluster.kill_processes(status["primary"])

    def write_value():
        with contextlib.suppress(redis.RedisError):
            return client.set("other", "after")

    wait_until(write_value, "the new primary confirms a write")
    assert client.mget("key", "other") == [b"before", b"after"]
    cluster.start_processes(status["primary"])
    report = cluster.run_json_command("bench", "--rate", 1000, "--seconds", 2)
    assert report["confirmed_per_second"] > 0 and report["wrong_count"] == 0
    cluster.verify_replicas()


def test_bench_rejects_a_certificate_for_another_host(cluster):
    for name in ("monitor1", "monitor2", "monitor3", "main1", "main2", "main3", "main4", "dr1", "dr2"):
        copy_identity(cluster.directory / "tls", "admin", name)
    result = cluster.run_admin_command("bench", "--rate", 100, "--seconds", 1, check=False)
    assert result.returncode != 0 and "certificate verify failed" in result.stderr


def test_node_cannot_acknowledge_under_another_name(cluster):
    cluster.kill_processes("dr1", "dr2")
    copy_identity(cluster.directory / "tls", "main4", "dr1")
    cluster.start_processes("dr1")
    wait_until(lambda: r'the certificate is for \"main4\", not \"dr1\"' in cluster.read_log("main1"),
               "main1 rejects dr1's certificate")
    # The first primary is main1 only if every session opens within failure_timeout.
    primary = cluster.wait_for_status(lambda status: status["primary"], "a primary serves")["primary"]
    writer = connect_client(cluster, primary, "writer")
    with pytest.raises(redis.ResponseError, match="NOQUORUM|UNKNOWN"):
        writer.set("key", "value")

    # dr1 picks up its own certificate without a restart.
    (cluster.directory / "tls/dr1.key").unlink()
    cluster.run_admin_command("certificates", "--name", "dr1")
    primary = cluster.wait_until_writable()["primary"]
    assert connect_client(cluster, primary, "writer").set("key", "value")


def test_node_certificate_cannot_administer_the_cluster(cluster):
    epoch = cluster.get_status()["epoch"]
    switchover_request = encode_field(1, encode_field(2, b"main2"))
    for monitor in cluster.list_running("monitor"):
        assert b'only "admin" may' in call_as(cluster, "main4", monitor, switchover_request)
    assert b"caller main4 is not admin" in call_as(cluster, "main4", "main1", encode_field(1, b""))

    copy_identity(cluster.directory / "tls", "main4", "admin")
    result = cluster.run_admin_command("switchover", "--to", "main2", check=False)
    assert result.returncode != 0
    cluster.run_admin_command("certificates", "--name", "admin")
    assert cluster.get_status()["epoch"] == epoch


def test_doctor_passes_on_a_host_without_the_admin_certificate(cluster):
    cluster.wait_until_writable()
    for extension in ("crt", "key"):
        (cluster.directory / f"tls/admin.{extension}").rename(cluster.directory / f"admin.{extension}")
    report = cluster.run_json_command("doctor")
    passed = {(finding["check"], finding["subject"]) for finding in report["findings"]
              if finding["result"] == "ok"}
    assert {("process", "dr2"), ("process", "monitor3")} <= passed
    assert sum(check == "etcd" for check, _ in passed) == 3
    assert ("process", "links") not in passed
    for extension in ("crt", "key"):
        (cluster.directory / f"admin.{extension}").rename(cluster.directory / f"tls/admin.{extension}")


def test_renewed_certificates_are_used_without_a_restart(cluster):
    directory = cluster.directory / "tls"
    authority = (directory / "ca.crt").read_text()
    epoch = cluster.get_status()["epoch"]
    writer = connect_client(cluster, "main1", "writer")
    client_id = writer.client_id()
    ports = [(name, kind) for name in ("main1", "dr1", "monitor1") for kind in ("client", "peer")]
    old_certificates = {fetch_certificate(cluster, *port) for port in ports}

    cluster.run_admin_command("certificates")

    assert (directory / "ca.crt").read_text() == authority
    for name, kind in ports:
        expected_certificate = ssl.PEM_cert_to_DER_cert((directory / f"{name}.crt").read_text())
        assert fetch_certificate(cluster, name, kind) == expected_certificate not in old_certificates
    assert fetch_certificate(cluster, "etcd1", "client") == ssl.PEM_cert_to_DER_cert(
        (directory / "etcd.crt").read_text())
    assert writer.set("key", "value") and writer.client_id() == client_id
    assert cluster.get_status()["epoch"] == epoch


def test_revoked_node_is_shut_out_until_it_has_its_new_key(cluster):
    directory = cluster.directory / "tls"
    copy_identity(directory, "dr1", "stolen")
    cluster.kill_processes("dr1")
    cluster.run_admin_command("certificates", "--revoke", "dr1")
    copy_identity(directory, "dr1", "new")
    copy_identity(directory, "stolen", "dr1")

    connection_count = cluster.read_log("dr1").count('"connected to')
    cluster.start_processes("dr1")
    wait_until(lambda: "certificate revoked" in cluster.read_log("dr1"), "a peer rejects dr1's certificate")
    cluster.wait_for_voter_removal("dr1")
    assert "certificate revoked" in cluster.run_admin_command("doctor", check=False).stdout
    assert cluster.read_log("dr1").count('"connected to') == connection_count

    copy_identity(directory, "new", "dr1")
    cluster.verify_replicas()


def test_idle_connections_of_a_node_key_neither_lock_out_admin_nor_outlast_revocation(cluster):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(open_rpc_connection(cluster, "main4", name))[0]
                       for name in MONITORS for _ in range(RPC_CONNECTION_LIMIT)]
        cluster.run_admin_command("switchover", "--to", "main2")
        cluster.run_admin_command("certificates", "--revoke", "main4")
        for connection in connections:
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                assert connection.recv(1) == b""


def test_certificate_names_the_host_of_the_http_address(cluster):
    host, port = "127.0.0.2", parse_address(cluster.get_address("main4", "http"))[1]
    cluster.kill_processes("main4")
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        f'"{cluster.get_address("main4", "http")}"', f'"{host}:{port}"'))
    cluster.run_admin_command("certificates", "--name", "main4")
    cluster.start_processes("main4")
    cluster.wait_until_healthy()
    context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.crt")
    with context.wrap_socket(socket.create_connection((host, port), 30), server_hostname=host) as connection:
        assert ("IP Address", host) in connection.getpeercert()["subjectAltName"]


def test_etcd_refuses_node_certificates_after_the_upgrade_step(cluster):
    directory = cluster.directory / "tls"

    def can_write_to_etcd(identity):
        return subprocess.run(
            ["etcdctl", f"--endpoints=https://{cluster.get_address('etcd1')}", f"--cacert={directory}/ca.crt",
             f"--cert={directory}/{identity}.crt", f"--key={directory}/{identity}.key",
             "put", "/other", "value"], capture_output=True).returncode == 0

    assert can_write_to_etcd("monitor1")
    assert not can_write_to_etcd("main4")

    # Release 0.2.0 gave a node the same kind of certificate as a monitor.
    swapped_path = cluster.directory / "swapped.toml"
    swapped_path.write_text(re.sub('name = "(main4|monitor1)"', lambda match: 'name = "{}"'.format(
        "monitor1" if match[1] == "main4" else "main4"), cluster.config_path.read_text()))
    run_sitelog("certificates", "--config", swapped_path, "--name", "main4")
    copy_identity(directory, "main4", "old")
    assert can_write_to_etcd("old")
    assert "--revoke main4" in cluster.run_admin_command("doctor", check=False).stdout
    cluster.run_admin_command("certificates", "--name", "main4")
    assert "--revoke main4" in cluster.run_admin_command("doctor", check=False).stdout

    cluster.run_admin_command("certificates", "--revoke", "main4")
    assert not can_write_to_etcd("old")
    assert "--revoke main4" not in cluster.run_admin_command("doctor", check=False).stdout
    cluster.verify_replicas()
