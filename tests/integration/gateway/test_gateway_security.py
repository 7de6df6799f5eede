"""A gateway with TLS and users has no privilege of its own."""

import shutil
import ssl

import pytest

from ..support.cluster import run_sitelog
from ..support.polling import wait_until
from ..support.resp import Connection, get_error_code
from .support import get_spare_address, start_gateway


@pytest.fixture
def cluster(make_cluster):
    return make_cluster("--tls")


def read_password(cluster, user):
    return (cluster.directory / f"tls/{user}.password").read_text().strip()


def connect_client(cluster, address):
    context = ssl.create_default_context(cafile=cluster.directory / "tls/ca.crt")
    return Connection(address, tls_context=context)


def list_error_codes(connection, *commands):
    return [get_error_code(reply) for reply in connection.run_pipeline([text.split() for text in commands])]


def test_gateway_with_only_its_own_files_enforces_roles(cluster, start_program, tmp_path):
    for name in ("ca.crt", "ca.crl", "gateway.crt", "gateway.key", "gateway.password"):
        shutil.copy(cluster.directory / "tls" / name, tmp_path)
    config_text = cluster.config_path.read_text().replace(str(cluster.directory / "tls"), str(tmp_path))
    address = start_gateway(cluster, start_program, config_text)
    writer, reader, gateway = (f"AUTH {user} {read_password(cluster, user)}"
                               for user in ("writer", "reader", "gateway"))
    with connect_client(cluster, address) as client:
        assert list_error_codes(client, "GET key", "AUTH writer wrong", "GET key", writer, "SET key 1",
                                reader, "SET key 2", "GET key", "CLIENT LIST", gateway, "GET key") == [
            "NOAUTH", "WRONGPASS", "NOAUTH", None, None, None, "NOPERM", None, "NOPERM", None, "NOPERM"]
    with connect_client(cluster, address) as client:
        assert client.run_command("HELLO", 3, "AUTH", "admin", read_password(cluster, "admin"))["proto"] == 3
        cluster.kill_processes("main1")
        assert client.run_command("GET", "key") == b"1"
        assert client.run_command("SCAN", 0) == [b"0", [b"key"]]  # Another thread serves it.
    with connect_client(cluster, address) as client:
        assert list_error_codes(client, *["AUTH writer wrong"] * 5) == ["WRONGPASS"] * 5
        with pytest.raises(ConnectionError):
            client.read_reply()


def test_user_of_the_gateway_can_only_discover(cluster):
    with connect_client(cluster, cluster.get_address("main1")) as client:
        assert list_error_codes(client, "GATEWAY.LINK 1 0", f"AUTH writer {read_password(cluster, 'writer')}",
                                "GATEWAY.LINK 1 0") == ["NOAUTH", None, "NOPERM"]
        client.run_command("AUTH", "gateway", read_password(cluster, "gateway"))
        commands = ["GET key", "SET key 1", "POSITION", "SCAN 0", "LOG.READ 0-0", "WATCH key", "MULTI",
                    "AFTER 0-0 GET key", "CLIENT LIST"]
        assert list_error_codes(client, *commands) == ["NOPERM"] * len(commands)

        # A request on a link that names no accepted login.
        assert isinstance(client.run_command("GATEWAY.LINK", 1, 0), int)
        body = (1).to_bytes(8, "little") + bytes(56) + b"SET key 1\r\n"
        client.send_bytes((3).to_bytes(4, "little") + len(body).to_bytes(4, "little") + body)
        assert b"-NOAUTH" in client.read_line()
    assert cluster.connect_primary().run_command("GET", "key") is None


def test_changed_password_ends_its_connections(cluster):
    old_login = f"AUTH writer {read_password(cluster, 'writer')}"
    with connect_client(cluster, cluster.get_address("gateway")) as client:
        assert list_error_codes(client, old_login, "SET key 1") == [None, None]
        (cluster.directory / "tls/writer.password").write_text("changed\n")
        cluster.kill_processes("nodes")
        cluster.start_processes("nodes")
        cluster.wait_until_healthy()
        assert list_error_codes(client, "SET key 2") == ["NOAUTH"]
        with pytest.raises(ConnectionError):
            client.read_reply()
    for _ in range(4):  # Each thread has its own cache.
        with connect_client(cluster, cluster.get_address("gateway")) as client:
            assert list_error_codes(client, old_login, "AUTH writer changed") == ["WRONGPASS", None]
            assert client.run_command("GET", "key") == b"1"


def test_changed_password_and_lowered_role_end_idle_connections(cluster):
    clients = {user: connect_client(cluster, cluster.get_address("gateway"))
               for user in ("writer", "reader", "admin")}
    for user, client in clients.items():
        client.run_command("AUTH", user, read_password(cluster, user))
    (cluster.directory / "tls/reader.password").write_text("changed\n")
    cluster.config_path.write_text(cluster.config_path.read_text().replace('role = "write"', 'role = "read"'))
    cluster.kill_processes("nodes")
    cluster.start_processes("nodes")
    cluster.wait_until_healthy()
    for user in ("writer", "reader"):
        with clients[user] as client:
            assert client.read_line().startswith(b"-NOAUTH")
            with pytest.raises(ConnectionError):
                client.read_reply()
    with clients["admin"] as client:
        assert list_error_codes(client, "SET key 1", "CLIENT LIST") == [None, None]


def test_every_thread_admits_a_known_password_while_no_node_answers(make_cluster):
    cluster = make_cluster("--tls", settings={"gateway.thread_count": 4})
    login = ("AUTH", "writer", read_password(cluster, "writer"))
    for index in range(5):  # The threads take the connections in turn.
        with connect_client(cluster, cluster.get_address("gateway")) as client:
            assert client.run_command(*login) == b"OK"
        if index == 0:
            cluster.kill_processes("nodes")


def test_revoked_key_ends_its_links(cluster):
    def count_links():
        with connect_client(cluster, cluster.get_address("main4")) as client:
            client.run_command("AUTH", "admin", read_password(cluster, "admin"))
            return client.run_command("CLIENT", "LIST").count(b" user=gateway ")

    # With its own copy of the files, main4 keeps the revoked key.
    old_directory = shutil.copytree(cluster.directory / "tls", cluster.directory / "old-tls")
    config_text = cluster.config_path.read_text()
    cluster.kill_processes("main4")
    cluster.config_path.write_text(config_text.replace(
        f'directory = "{cluster.directory / "tls"}"', f'directory = "{old_directory}"'))
    cluster.start_processes("main4")
    cluster.wait_until_healthy()
    cluster.config_path.write_text(config_text)
    wait_until(count_links, "the gateway has links to main4")
    cluster.run_admin_command("certificates", "--revoke", "main4")
    wait_until(lambda: count_links() == 0, "the gateway has no link to main4")
    assert "its certificate is revoked" in cluster.read_log("gateway")


@pytest.mark.parametrize("old_text, new_text, expected_message", [
    ('"discover"', '"read"', 'needs a [[user]] with role = "discover"'),
    ('/tls"', '/logs"', "gateway.crt is missing; set gateway.addresses")], ids=["user", "certificate"])
def test_missing_credentials_are_named(cluster, old_text, new_text, expected_message):
    config_path = cluster.directory / "gateway.toml"
    config_path.write_text(cluster.config_path.read_text().replace(old_text, new_text))
    result = run_sitelog("gateway", "--config", config_path, "--listen", get_spare_address(cluster, 0),
                         check=False)
    assert result.returncode == 1 and expected_message in result.stderr


def test_public_address_needs_tls_and_users(shared_cluster):
    address = get_spare_address(shared_cluster, 0).replace("127.0.0.1", "192.0.2.1")
    result = shared_cluster.run_admin_command("gateway", "--listen", address, check=False)
    assert result.returncode == 1 and "is not a loopback address" in result.stderr
