"""The JavaScript examples kill a connection that a program closes with an unanswered request."""

import json

import pytest

from ..support.programs import PYTHON
from ..support.resp import parse_address
from .test_example_clients import JAVASCRIPT_PROLOGUE, LATE_WRITER, NODE_REDIS_IMPORT

CLIENT_EXPRESSIONS = ["connectPrimary()", "new PrimaryConnection()"]


@pytest.fixture
def start_client(shared_cluster, start_program):
    """Returns start(client_expression, text) -> a Program with a connected `primary`. It ends by itself."""
    def start(client_expression, text):
        return start_program(shared_cluster, "node", "--input-type=module", "--eval", f"""
            {JAVASCRIPT_PROLOGUE}{NODE_REDIS_IMPORT}
            const primary = {client_expression};
            await runWithRetry(primary, ["PING"]);
            {text}""")

    return start


@pytest.mark.parametrize("client_expression", CLIENT_EXPRESSIONS)
def test_write_of_a_disconnected_client_does_not_follow_its_successor(shared_cluster, start_client,
                                                                      client_expression):
    """A child holds the socket, as a proxy does, and writes after the successor."""
    _, port = parse_address(shared_cluster.get_address("main1"))
    assert start_client(client_expression, f"""
        const {{ spawn }} = await import("node:child_process");
        const key = `disconnected-${{process.pid}}`;
        const socket = process._getActiveHandles().find((handle) => handle.remotePort === {port});
        const writer = spawn("{PYTHON}", ["-c", {json.dumps(LATE_WRITER)}, "3", key],
                             {{ stdio: ["pipe", "inherit", "inherit", socket._handle.fd] }});
        socket.write = () => true;
        (primary.stream ? primary : await primary.getClient()).set(key, "late").catch(() => {{}});
        const {{ setTimeout }} = globalThis; // CLIENT KILL must not time out on a loaded machine.
        globalThis.setTimeout = (callback, delayMs) => setTimeout(callback, delayMs * 30).unref();
        await primary.disconnect();
        globalThis.setTimeout = setTimeout;
        const successor = {client_expression};
        await runWithRetry(successor, ["SET", key, "new"]);
        writer.stdin.end();
        await once(writer, "exit");
        console.log(await runWithRetry(successor, ["GET", key]));
        successor.disconnect();
    """).finish() == ["new"]


@pytest.mark.parametrize("client_expression", CLIENT_EXPRESSIONS)
def test_disconnect_ends_if_the_node_is_silent(start_client, client_expression):
    """A server that never replies receives every new connection. The program must end with status 0."""
    assert start_client(client_expression, """
        const { Socket, createServer } = await import("node:net");
        const server = createServer((socket) => socket.on("error", () => {}).unref()).listen(0, "127.0.0.1");
        await once(server.unref(), "listening");
        const client = primary.stream ? primary : await primary.getClient();
        const { connect } = Socket.prototype;
        let hasConnected = false;
        Socket.prototype.connect = function () {
          hasConnected = true;
          return connect.call(this, server.address().port, "127.0.0.1");
        };
        client.ping().catch(() => {});
        await primary.disconnect();
        console.log(hasConnected);
    """).finish() == ["true"]


@pytest.mark.parametrize("client_expression", CLIENT_EXPRESSIONS)
def test_second_disconnect_waits_for_the_kill_of_the_first(start_client, client_expression):
    """The kill's connection is the only new one. It ends with the reply or the timeout."""
    assert start_client(client_expression, """
        const { Socket } = await import("node:net");
        const client = primary.stream ? primary : await primary.getClient();
        const { connect } = Socket.prototype;
        const sockets = [];
        Socket.prototype.connect = function (...parameters) {
          sockets.push(this);
          return connect.apply(this, parameters);
        };
        client.ping().catch(() => {});
        primary.disconnect();
        await primary.disconnect();
        console.log(sockets.map((socket) => socket.writable).join());
    """).finish() == ["false"]
