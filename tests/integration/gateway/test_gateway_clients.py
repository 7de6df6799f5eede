"""Stock clients with their default settings and no retry code."""

import os
import signal

import pytest
import redis

from ..stock_clients import failover_matrix
from ..support.cluster import BINARY
from ..support.polling import wait_until
from ..support.programs import EXAMPLES
from ..support.resp import Connection, get_error_code, is_position, parse_address, parse_map
from .support import FAULTS, get_spare_address, is_listening, stop_writes, wait_for_held_connections


def run_clients_through_fault(cluster, start_program, fault, address):
    commands = failover_matrix.GATEWAY_CLIENT_COMMANDS
    failover_matrix.create_accounts(cluster, commands)
    programs = {name: start_program(cluster, "env", f"SITELOG_GATEWAY={address}", *command, name)
                for name, command in commands.items()}
    failover_matrix.wait_for_confirmations(programs)
    old_epoch = cluster.get_status()["epoch"]
    FAULTS[fault](cluster)
    cluster.wait_for_new_epoch(old_epoch)
    failover_matrix.wait_for_confirmations(programs)
    failover_matrix.finish_and_verify(cluster, programs, old_epoch)


@pytest.mark.parametrize("fault", FAULTS)
def test_no_client_notices_a_fault(make_cluster, start_program, fault):
    cluster = make_cluster("--tls")
    run_clients_through_fault(cluster, start_program, fault, cluster.get_address("gateway"))


def test_clients_behind_haproxy(cluster, start_program):
    address, second_address, second_http_address = (get_spare_address(cluster, index) for index in range(3))
    start_program(cluster, BINARY, "gateway", "--config", cluster.config_path, "--listen", second_address,
                  "--http", second_http_address)
    servers = [(cluster.get_address("gateway"), cluster.get_address("gateway", "http")),
               (second_address, second_http_address)]
    config_path = cluster.directory / "haproxy.cfg"
    config_path.write_text(f"""
        listen sitelog
            bind {address}
            mode tcp
            maxconn 100
            balance leastconn
            option httpchk GET /health
            option redispatch
            timeout connect 1s
            timeout client 1h
            timeout server 1h
    """ + "".join(f"server gateway{index} {client_address} check port {parse_address(http_address)[1]}\n"
                  for index, (client_address, http_address) in enumerate(servers)))
    wait_until(lambda: is_listening(second_address), "the second gateway listens")
    with Connection(second_address) as client:
        assert client.run_command("SET", "ready", 1) == b"OK"
    start_program(cluster, "/usr/sbin/haproxy", "-db", "-f", config_path)
    wait_until(lambda: is_listening(address), "HAProxy listens")
    run_clients_through_fault(cluster, start_program, "silence", address)

    os.kill(cluster.list_processes()["gateway"]["pid"], signal.SIGTERM)
    wait_until(lambda: not cluster.list_running("gateway"), "the first gateway exits")
    for _ in range(4):
        with Connection(address) as client:
            assert client.run_command("GET", "ready") == b"1"


def test_idle_client_does_not_wait_for_a_silent_primary(cluster):
    client = redis.Redis(*parse_address(cluster.get_address("gateway")), socket_timeout=2)
    assert client.set("key", 0)
    old_epoch = cluster.get_status()["epoch"]
    cluster.pause_processes("main1")
    cluster.wait_for_new_epoch(old_epoch)
    cluster.wait_until_writable()
    assert client.set("key", 1)


@pytest.mark.parametrize("has_auto_pipelining", ["false", "true"])
def test_check_guards_a_transaction_on_a_shared_client(shared_cluster, start_program, has_auto_pipelining):
    program = start_program(shared_cluster, "node", "--input-type=module", "--eval", f"""
        import {{ connectGateway }} from "{(EXAMPLES / "javascript/client.js").as_uri()}";
        const client = connectGateway().duplicate({{ enableAutoPipelining: {has_auto_pipelining} }});
        const key = `shared-${{process.pid}}`;
        await client.set(key, 0);
        async function incrementKey() {{
          for (;;) {{
            const value = await client.get(key);
            await client.multi().set("unrelated", 1).exec();
            if (await client.multi().call("CHECK", key, value).set(key, Number(value) + 1).exec()) return;
          }}
        }}
        await Promise.all(Array.from({{ length: 20 }}, incrementKey));
        console.log(await client.get(key));
        process.exit();
    """)
    assert program.finish() == ["20"]


@pytest.mark.parametrize("has_primary", [True, False], ids=["healthy", "no-primary"])
def test_unawaited_multi_queues_a_pipeline_of_the_same_tick(make_cluster, start_program, has_primary):
    cluster = make_cluster(settings={"gateway.hold_timeout": "2s"})
    if not has_primary:
        cluster.pause_processes("nodes")
    program = start_program(cluster, "node", "--input-type=module", "--eval", f"""
        import {{ connectGateway }} from "{(EXAMPLES / "javascript/client.js").as_uri()}";
        const senders = {{ explicit: (client, key) => client.pipeline().set(key, 1).exec(),
                          automatic: (client, key) => client.set(key, 1) }};
        for (const [key, sendWrite] of Object.entries(senders)) {{
          const client = connectGateway().duplicate({{ enableAutoPipelining: true }});
          await client.get(key).catch(() => {{}});  // Without a primary, it meets the hold timeout.
          console.log((await Promise.all([client.call("MULTI"), sendWrite(client, key)])).flat(2).join(""));
        }}
        process.exit();
    """)
    assert program.finish() == ["OKQUEUED"] * 2
    cluster.resume_processes("nodes")
    cluster.wait_until_healthy()
    assert cluster.connect_primary().run_command("EXISTS", "explicit", "automatic") == 0


def test_late_conditional_write_of_an_ended_program_undoes_nothing(shared_cluster):
    """The first connection stands for a proxy that delivers the write after its program has ended."""
    proxy, successor = (shared_cluster.open_connection("gateway") for _ in range(2))
    successor.run_command("ACCOUNT.CREATE", "limited")
    version = parse_map(proxy.run_command("ACCOUNT.GET", "limited"))["version"]
    update = ("ACCOUNT.UPDATE", "limited", "OVERDRAFT")
    assert is_position(successor.run_command(*update, 0, "IFVERSION", version))
    assert get_error_code(proxy.run_command(*update, 1000, "IFVERSION", version)) == "CONFLICT"
    assert parse_map(successor.run_command("ACCOUNT.GET", "limited"))["overdraft"] == 0


def test_example_client_does_not_repeat_a_write_after_its_gateway_is_killed(cluster, start_program):
    stop_writes(cluster)
    program = start_program(cluster, "node", "--input-type=module", "--eval", f"""
        import {{ connectGateway }} from "{(EXAMPLES / "javascript/client.js").as_uri()}";
        console.log(await connectGateway().incr("counter").catch(() => "failed"));
    """)
    wait_for_held_connections(cluster, 1)
    cluster.kill_processes("gateway")
    cluster.start_processes("gateway")
    cluster.change_link("main", "dr", "--heal")
    program.wait_for_lines(1)
    assert program.read_lines() == ["failed"]
    cluster.wait_until_healthy()
    assert cluster.open_connection("gateway").run_command("GET", "counter") is None
