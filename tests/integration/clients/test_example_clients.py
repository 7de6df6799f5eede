"""The connections of examples/, when a connection is lost, silent, or open to the wrong node."""

import contextlib
import json

import pytest

from ..stock_clients import failover_matrix
from ..support.known_bugs import expect_known_bug
from ..support.polling import wait_until
from ..support.programs import EXAMPLES, PYTHON
from ..support.resp import parse_address

JAVASCRIPT_PROLOGUE = f"""
import {{ once }} from "node:events";
import {{ connectPrimary, parseMap, runWithRetry }} from "{(EXAMPLES / "javascript/client.js").as_uri()}";
const waitForTest = () => once(process.stdin.resume(), "end");
const printOutcome = (reply) => reply.then(JSON.stringify, (error) => error.message).then(console.log);
"""
NODE_REDIS_IMPORT = f"""
import {{ PrimaryConnection }} from "{(EXAMPLES / "javascript/node_redis_client.js").as_uri()}";
"""
# `complete` gives one program text for both modules.
PYTHON_PROLOGUE = """
import asyncio, importlib, inspect, sys
import redis
module = importlib.import_module(sys.argv[1])
primary = module.connect_primary()

async def complete(result):
    return await result if inspect.isawaitable(result) else result
"""


@pytest.fixture
def start_javascript(start_program):
    return lambda cluster, text: start_program(cluster, "node", "--input-type=module", "--eval",
                                               f"{JAVASCRIPT_PROLOGUE}{text}\nprocess.exit();")


@pytest.fixture(params=["client", "asyncio_client"])
def run_python(request, shared_cluster, start_program):
    """Returns run(text) -> the output's lines. `text` defines the coroutine function main."""
    return lambda text: start_program(shared_cluster, PYTHON, "-c",
                                      f"{PYTHON_PROLOGUE}{text}\nasyncio.run(main())", request.param).finish()


@pytest.fixture
def start_every_client(start_program, start_javascript):
    """Returns start(cluster, python_text, javascript_text) -> the Programs by name, once all are connected.

    Each text runs after Program.finish is called, with the variables `primary` and `name`.
    """
    def start(cluster, python_text, javascript_text):
        programs = {name: start_program(cluster, PYTHON, "-c", f"""{PYTHON_PROLOGUE}
async def main(name):
    print(await complete(module.run_with_retry(primary, "CLIENT", "SETNAME", "example")), flush=True)
    sys.stdin.read()
{python_text}
asyncio.run(main(sys.argv[1]))""", name) for name in ("client", "asyncio_client")}
        for name, expression in (("ioredis", "connectPrimary()"), ("node-redis", "new PrimaryConnection()")):
            programs[name] = start_javascript(cluster, f"""{NODE_REDIS_IMPORT}
                const [name, primary] = ["{name}", {expression}];
                console.log(await runWithRetry(primary, ["CLIENT", "SETNAME", "example"]));
                await waitForTest();
                {javascript_text}""")
        for program in programs.values():
            program.wait_for_lines(1)
        return programs

    return start


@pytest.mark.parametrize("options", [(), ("--tls",)], ids=["plain", "tls"])
def test_timed_out_write_is_discarded_with_its_connection(make_cluster, start_every_client, options):
    cluster = make_cluster(*options, settings={"timeouts.failure_timeout": "60s"})
    programs = start_every_client(cluster, """
    try:
        await complete(primary.set(name, "late"))
    except redis.TimeoutError:
        print("failed")
    """, """
        await primary.callBuffer("SET", name, "late").catch(() => console.log("failed"));
        await primary.disconnect();
    """)
    cluster.pause_processes("main1")
    for program in programs.values():
        assert program.finish()[1:] == ["failed"]
    cluster.resume_processes("main1")

    def read_values():
        with contextlib.suppress(OSError):
            if b"name=example" not in cluster.open_connection("main1").run_command("CLIENT", "LIST"):
                connection = cluster.open_connection(cluster.wait_until_writable()["primary"])
                status, values = connection.run_pipeline([("SET", "later", 1), ("MGET", *programs)])
                return status == b"OK" and isinstance(values, list) and values

    assert wait_until(read_values, "the clients are gone, and a write is confirmed") == [None] * len(programs)


# Holds the socket argv[1], as a forked worker or a proxy does, and sends a write on it when its input ends.
LATE_WRITER = """
import contextlib, os, select, sys
sys.stdin.read()
descriptor = int(sys.argv[1])
with contextlib.suppress(ConnectionError):
    os.write(descriptor, f"SET {sys.argv[2]} late\\r\\n".encode())
    select.select([descriptor], [], [])
"""


def test_write_of_a_closed_connection_does_not_follow_a_later_write(make_cluster, start_every_client):
    cluster = make_cluster(settings={"timeouts.failure_timeout": "60s"})
    _, port = parse_address(cluster.get_address("main1"))
    programs = start_every_client(cluster, f"""
    import socket, subprocess
    socket.socket.shutdown = lambda *_: None  # The end of the stream is delayed too.
    [old] = primary.connection_pool._available_connections
    descriptor = (getattr(old, "_sock", None) or old._writer.get_extra_info("socket")).fileno()
    writer = subprocess.Popen([sys.executable, "-c", {LATE_WRITER!r}, str(descriptor), name],
                              stdin=subprocess.PIPE, pass_fds=[descriptor])
    other = module.connect_primary()  # Its connection is open already, as another one of a pool may be.
    await complete(module.run_with_retry(other, "PING"))
    await complete(old.disconnect())
    await complete(module.run_with_retry(other, "SET", name, "new"))
    writer.communicate()
    print(writer.returncode, (await complete(module.run_with_retry(other, "GET", name))).decode())
    """, f"""
        const {{ spawn }} = await import("node:child_process");
        const socket = process._getActiveHandles().find((handle) => handle.remotePort === {port});
        const writer = spawn("{PYTHON}", ["-c", {json.dumps(LATE_WRITER)}, "3", name],
                             {{ stdio: ["pipe", "inherit", "inherit", socket._handle.fd] }});
        (primary.stream ?? (await primary.getClient())).destroy();
        await runWithRetry(primary, ["SET", name, "new"]);
        writer.stdin.end();
        const [exitCode] = await once(writer, "exit");
        console.log(`${{exitCode}} ${{await runWithRetry(primary, ["GET", name])}}`);
    """)
    outputs = {name: program.finish()[1:] for name, program in programs.items()}
    assert outputs == dict.fromkeys(programs, ["0 new"])


def read_value_after_late_write(cluster, start_program, exit_statement):
    """A child runs `exit_statement`. Its parent holds its socket, as a proxy does, and writes late."""
    [value] = start_program(cluster, PYTHON, "-c", PYTHON_PROLOGUE + f"""
import contextlib, multiprocessing, os, signal, socket, threading, time
key = f"successor-{{os.getpid()}}"
parent_end, child_end = socket.socketpair()

def open_connection():
    socket.socket.shutdown = lambda *_: None
    module.run_with_retry(primary, "PING")
    [connection] = primary.connection_pool._available_connections
    socket.send_fds(child_end, [b"1"], [connection._sock.fileno()])
    module.NODE_TIMEOUT = 60
    return connection

def close_connection():  # As a timeout does.
    open_connection().disconnect()

def run_worker():
    worker = multiprocessing.get_context("fork").Process(target=close_connection)
    worker.start()
    worker.join()

def start_daemon_read():
    connection, is_reading = open_connection(), threading.Event()
    connection.can_read = lambda *_: (is_reading.set(), time.sleep(3600))
    threading.Thread(target=connection.read_response, daemon=True).start()
    is_reading.wait()

if os.fork() == 0:
    {exit_statement}
    sys.exit()
held_socket = socket.socket(fileno=socket.recv_fds(parent_end, 1, 1)[1][0])
held_socket.settimeout(60)
os.wait()
module.run_with_retry(primary, "SET", key, "new")
with contextlib.suppress(ConnectionError):
    held_socket.sendall(f"SET {{key}} late\\r\\n".encode())
    held_socket.recv(100)
print(module.run_with_retry(primary, "GET", key).decode())
""", "client").finish()
    return value


def test_write_of_an_exited_program_does_not_follow_its_successor(shared_cluster, start_program):
    assert read_value_after_late_write(shared_cluster, start_program, "close_connection()") == "new"


@pytest.mark.parametrize("statement", ["close_connection(), os.kill(os.getpid(), signal.SIGKILL)",
                                       "run_worker()", "start_daemon_read()"],
                         ids=["killed", "worker", "daemon-thread"])
def test_write_missed_by_the_exit_hook_does_not_follow_a_successor(shared_cluster, start_program, statement):
    value = read_value_after_late_write(shared_cluster, start_program, statement)
    with expect_known_bug("proxy-runs-write-of-ended-program", is_strict=False):  # It may get BUSY.
        assert value == "new"


def test_exit_hook_keeps_the_connection_of_a_daemon_thread(shared_cluster, start_program):
    """The thread awaits a reply during the hook, because an earlier atexit registration runs later."""
    assert start_program(shared_cluster, PYTHON, "-c", """
import atexit, threading
is_reading, has_hook_run = threading.Event(), threading.Event()
atexit.register(lambda: (has_hook_run.set(), writer.join()))
""" + PYTHON_PROLOGUE + """
primary.connection_pool.connection_kwargs["socket_timeout"] = 3600
client_id = module.run_with_retry(primary, "CLIENT", "ID")
[connection] = primary.connection_pool._available_connections

def read_after_exit_hook(*arguments, **options):
    is_reading.set()
    has_hook_run.wait()
    return read_response(*arguments, **options)

def write_key():
    module.run_with_retry(primary, "SET", "daemon", 1)
    print(module.run_with_retry(primary, "CLIENT", "ID") == client_id)

read_response = connection._parser.read_response
connection._parser.read_response = read_after_exit_hook
writer = threading.Thread(target=write_key, daemon=True)
writer.start()
is_reading.wait()
""", "client").finish() == ["True"]


def test_forked_child_does_not_kill_the_connection_of_its_parent(shared_cluster, start_program):
    assert start_program(shared_cluster, PYTHON, "-c", PYTHON_PROLOGUE + """
import os
module.run_with_retry(primary, "PING")
[connection] = primary.connection_pool._available_connections
parent_id = connection.client_id
if os.fork() == 0:
    connection.disconnect()  # As the garbage collector does.
    print(module.get_closed_ids(connection) & {parent_id}, flush=True)
    os._exit(0)
os.wait()
""", "client").finish() == ["set()"]


def test_clients_reconnect_without_monitors(make_cluster, start_every_client):
    cluster = make_cluster(settings={"timeouts.failure_timeout": "60s"})
    programs = start_every_client(cluster, """
    await complete(primary.connection_pool.disconnect())
    print(await complete(module.run_with_retry(primary, "SET", name, 1, timeout_seconds=20)) and "OK")
    """, """
        (primary.stream ?? (await primary.getClient())).destroy();
        console.log(await runWithRetry(primary, ["SET", name, 1], 20_000));
    """)
    cluster.kill_processes("monitor1", "monitor2", "monitor3")
    for program in programs.values():
        assert program.finish()[1:] == ["OK"]


def test_redis_py_reconnects_to_a_standby_without_monitors(make_cluster, start_program):
    cluster = make_cluster(settings={"timeouts.failure_timeout": "60s"})
    program = start_program(cluster, PYTHON, "-c", PYTHON_PROLOGUE + """
standby = module.connect_standby()
while module.run_with_retry(standby, "ROLE")[0] != b"slave":
    standby.connection_pool.disconnect()
print("connected", flush=True)
sys.stdin.read()
standby.connection_pool.disconnect()
print(module.run_with_retry(standby, "ROLE", timeout_seconds=20)[0])
""", "client")
    program.wait_for_lines(1)
    cluster.kill_processes("monitor1", "monitor2", "monitor3")
    assert program.finish()[1:] == ["b'slave'"]


def test_redis_py_discoveries_share_no_state(run_python):
    assert run_python("""
monitors = primary.connection_pool.sentinel_manager
is_asyncio = inspect.iscoroutinefunction(monitors.discover_master)

class Monitor:
    # Each outcome is the primary's is_sdown flag, or None for a timeout.
    def __init__(self, *outcomes, runs_second_discovery=False):
        self.outcomes, self.runs_second_discovery = list(outcomes), runs_second_discovery

    def get_states(self, outcome):
        if outcome is None:
            raise redis.TimeoutError
        return {"sitelog": {"ip": "primary", "port": 1, "is_master": True, "is_sdown": outcome,
                            "is_odown": False, "num-other-sentinels": 2}}

    async def await_states(self, outcome, discovery):
        await complete(discovery)
        return self.get_states(outcome)

    def sentinel_masters(self):
        outcome, discovery = self.outcomes.pop(0), None
        if self.runs_second_discovery:
            self.runs_second_discovery = False
            discovery = monitors.discover_master("sitelog")
        return self.await_states(outcome, discovery) if is_asyncio else self.get_states(outcome)

async def main():
    monitors.sentinels = [Monitor(None, None), Monitor(False, False, runs_second_discovery=True)]
    await complete(monitors.discover_master("sitelog"))
    print(len(set(monitors.sentinels)))
    monitors.sentinels = [Monitor(True, None), Monitor(None, None, runs_second_discovery=True)]
    try:
        print(await complete(monitors.discover_master("sitelog")))
    except redis.ConnectionError as error:
        print(type(error).__name__)
""") == ["2", "MasterNotFoundError"]


def test_javascript_clients_build_one_tls_context(make_cluster, start_javascript):
    assert start_javascript(make_cluster("--tls"), NODE_REDIS_IMPORT + """
        const { default: tls } = await import("node:tls");
        const { createSecureContext } = tls;
        let contextCount = 0;
        tls.createSecureContext = (options) => (contextCount++, createSecureContext(options));
        await runWithRetry(connectPrimary(), ["PING"]);
        await runWithRetry(new PrimaryConnection(), ["PING"]);
        console.log(contextCount);
    """).finish() == ["0"]


@pytest.mark.parametrize("client_expression", ["connectPrimary()", "connectPrimary().duplicate()"])
def test_ioredis_exec_fails_if_its_watch_was_on_another_connection(cluster, start_javascript,
                                                                   client_expression):
    program = start_javascript(cluster, f"""
        const primary = {client_expression};
        await primary.watch("limit");
        console.log("watching");
        await waitForTest();
        await runWithRetry(primary, ["GET", "limit"]);
        await primary.watch("other");
        await printOutcome(primary.multi().set("limit", "stale").exec());
        await primary.watch("limit");
        await printOutcome(primary.multi().get("limit").set("other", 1).exec());
    """)
    program.wait_for_lines(1)
    cluster.run_admin_command("switchover", "--to", "main2")
    cluster.wait_until_healthy()
    assert cluster.connect_primary().run_command("SET", "limit", "new") == b"OK"
    _, stale_outcome, next_outcome = program.finish()
    assert stale_outcome.startswith("EXECABORT")
    assert json.loads(next_outcome) == [[None, "new"], [None, "OK"]]


def test_ioredis_exec_fails_after_a_reconnection_with_auto_pipelining(shared_cluster, start_javascript):
    [outcome] = start_javascript(shared_cluster, """
        const primary = connectPrimary().duplicate({ enableAutoPipelining: true });
        await primary.watch("pipelined");
        primary.stream.destroy();
        await new Promise((resolve) => primary.once("ready", resolve));
        await printOutcome(primary.multi().set("pipelined", "stale").exec());
    """).finish()
    assert outcome.startswith("EXECABORT")


def test_ioredis_refuses_a_lone_multi_with_auto_pipelining(shared_cluster, start_javascript):
    [outcome] = start_javascript(shared_cluster, """
        const primary = connectPrimary().duplicate({ enableAutoPipelining: true });
        await printOutcome(Promise.resolve().then(() => primary.call("MULTI")));
    """).finish()
    assert outcome.startswith("use multi()...exec()")


def test_ioredis_does_not_resend_a_command(shared_cluster, start_javascript):
    [outcome] = start_javascript(shared_cluster, """
        const primary = connectPrimary();
        await runWithRetry(primary, ["PING"]);
        const reply = primary.set("lock", "owner", "NX");
        primary.stream.destroy();
        await printOutcome(reply);
    """).finish()
    assert outcome in ("Command aborted due to connection close", "Command timed out")


def test_ioredis_leaves_a_silent_primary_without_an_announcement(cluster, start_javascript):
    program = start_javascript(cluster, """
        const primary = connectPrimary();
        primary.options.failoverDetector = false;
        console.log(await runWithRetry(primary, ["SET", "key", 1]));
        await waitForTest();
        console.log(await runWithRetry(primary, ["SET", "key", 2], 30_000));
    """)
    program.wait_for_lines(1)
    cluster.pause_processes("main1")
    assert program.finish() == ["OK", "OK"]


def test_javascript_clients_need_no_monitor_while_the_primary_lives(make_cluster, start_program):
    cluster = make_cluster(settings={"timeouts.failure_timeout": "60s"})
    commands = {name: failover_matrix.CLIENT_COMMANDS[name] for name in ("ioredis", "node-redis")}
    failover_matrix.create_accounts(cluster, commands)
    programs = {name: start_program(cluster, *command, name) for name, command in commands.items()}
    failover_matrix.wait_for_confirmations(programs)
    cluster.pause_processes("monitor1")
    cluster.kill_processes("monitor2", "monitor3")
    # Longer than the clients' timeout for commands.
    cluster.run_cluster_command("pause", "main1", "--for-ms", 3000)
    for program in programs.values():
        program.wait_for_lines(len(program.read_lines()) + 100)


def test_node_redis_returns_exact_amounts_and_bytes(shared_cluster, start_javascript):
    balance = 2**63 - 1
    shared_cluster.connect_primary().run_pipeline([("ACCOUNT.CREATE", "large", "BALANCE", balance),
                                                   ("SET", "binary", b"\0\xc8")])
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + """
        const primary = new PrimaryConnection();
        console.log(parseMap(await runWithRetry(primary, ["ACCOUNT.GET", "large"])).balance);
        console.log((await runWithRetry(primary, ["GET", "binary"])).toString("hex"));
        await printOutcome(runWithRetry(primary, ["TRANSFER", "declined", "large", "nobody", 1], 1e9));
        await primary.disconnect();
    """).finish() == [str(balance), "00c8", "DECLINED unknown account: credit account 'nobody'"]


def test_node_redis_leaves_a_silent_primary_after_any_kind_of_request(cluster, start_javascript):
    program = start_javascript(cluster, NODE_REDIS_IMPORT + """
        const requests = [(client) => client.watch("key"), (client) => client.get("key"),
                          (client) => client.multi().set("key", "1").exec(),
                          (client) => client.multi().set("key", "2").execAsPipeline(),
                          (client) => client.withAbortSignal(AbortSignal.timeout(1000)).set("key", "3")];
        const primaries = requests.map(() => new PrimaryConnection());
        await Promise.all(primaries.map((primary) => runWithRetry(primary, ["PING"])));
        console.log("connected");
        await waitForTest();
        const runRequest = async (request, index) => {
          const callBuffer = () => primaries[index].getClient().then(request);
          return runWithRetry({ callBuffer }, [], 30_000).then(() => "OK", (error) => error.message);
        };
        console.log((await Promise.all(requests.map(runRequest))).join());
    """)
    program.wait_for_lines(1)
    cluster.pause_processes("main1")
    assert program.finish() == ["connected", "OK,OK,OK,OK,OK"]


def test_clients_leave_a_silent_primary_before_their_timeout(cluster, start_program, start_javascript):
    """With a timeout of an hour, only a monitor's answer can end the request to the paused primary."""
    programs = [start_program(cluster, PYTHON, "-c", PYTHON_PROLOGUE + """
async def main():
    primary.connection_pool.connection_kwargs["socket_timeout"] = 3600
    print(await complete(module.run_with_retry(primary, "PING")), flush=True)
    sys.stdin.read()
    print(await complete(module.run_with_retry(primary, "SET", "key", 1)) and "OK")

asyncio.run(main())""", name) for name in ("client", "asyncio_client")]
    programs.append(start_javascript(cluster, NODE_REDIS_IMPORT + """
        const primary = new PrimaryConnection();
        console.log(await runWithRetry(primary, ["PING"]));
        await waitForTest();
        const setKey = (client) => client.withCommandOptions({ timeout: 3_600_000 }).set("key", "1");
        console.log(await runWithRetry({ callBuffer: () => primary.getClient().then(setKey) }, []));
    """))
    for program in programs:
        program.wait_for_lines(1)
    cluster.pause_processes(cluster.get_status()["primary"])
    for program in programs:
        assert program.finish()[1:] == ["OK"]


def test_stock_client_leaves_a_silent_primary_before_its_timeout(cluster, start_program):
    """redis-py's own Sentinel, with the manual's settings, waits for its timeout as Jedis and Lettuce do."""
    program = start_program(cluster, PYTHON, "-c", PYTHON_PROLOGUE + """
monitors = module.connect_monitors(redis.sentinel.Sentinel)
primary = monitors.master_for(module.SERVICE_NAME)
print(module.run_with_retry(primary, "PING"), flush=True)
sys.stdin.read()
try:
    print(primary.set("key", 1))
except redis.RedisError as error:
    print(type(error).__name__)
""", "client")
    program.wait_for_lines(1)
    old_status = cluster.wait_until_writable()
    cluster.pause_processes(old_status["primary"])
    cluster.wait_for_new_epoch(old_status["epoch"])
    [_, outcome] = program.finish()
    with expect_known_bug("idle-client-resumes-late", is_strict=False):  # Another failover may close it.
        assert outcome != "TimeoutError"


def test_late_replies_share_their_discoveries(run_python):
    """With TLS, a discovery for each late reply opens so many connections that requests time out."""
    assert run_python("""
import concurrent.futures, time
REQUEST_COUNT = 20

async def main():
    pool, discovery_times = primary.connection_pool, []
    pool.connection_kwargs["socket_timeout"] = 3600
    command = ("LOG.READ", await complete(module.run_with_retry(primary, "POSITION")), "BLOCK", 1500)

    def discover_primary(_):
        discovery_times.append(time.monotonic())
        address = pool.sentinel_manager._primary_address
        return address if sys.argv[1] == "client" else complete(address)

    pool.sentinel_manager.discover_master = discover_primary
    with concurrent.futures.ThreadPoolExecutor(REQUEST_COUNT) as executor:
        results = executor.map(lambda _: module.run_with_retry(primary, *command), range(REQUEST_COUNT))
        await asyncio.gather(*map(complete, results))
    check_count = (time.monotonic() - discovery_times[0]) / module.FAILOVER_CHECK_INTERVAL
    print(len(discovery_times) <= 2 * REQUEST_COUNT + check_count)  # Each new connection needs one too.
""") == ["True"]


# `increment` returns "OK", or "aborted" if its transaction had no effect.
SHARED_CLIENT_PROLOGUE = NODE_REDIS_IMPORT + """
const openNodeRedis = () => new PrimaryConnection().getClient();
const client = await CLIENT_EXPRESSION;
const other = connectPrimary();
const runInOtherTask = (await import("node:async_hooks")).AsyncResource.bind((action) => action());
const watchAfterAwait = async () => (await client.ping(), client.watch(key));
const key = `shared-${process.pid}`;
const setKey = (name, value) => client.multi().set(name, String(value)).exec().then(
  (reply) => (reply ? "OK" : "aborted"),
  (error) => (error.constructor.name === "WatchError" ? "aborted" : error.message));
async function increment(afterRead) {
  await client.watch(key);
  const value = Number(await client.get(key));
  await afterRead?.();
  return setKey(key, value + 1);
}
"""


@pytest.fixture(params=["connectPrimary()", "connectPrimary().duplicate({ enableAutoPipelining: true })",
                        "openNodeRedis()", "(await openNodeRedis()).duplicate().connect()"],
                ids=["ioredis", "auto-pipelining", "node-redis", "node-redis-duplicate"])
def run_with_shared_client(request, shared_cluster, start_javascript):
    prologue = SHARED_CLIENT_PROLOGUE.replace("CLIENT_EXPRESSION", request.param)
    return lambda text: start_javascript(shared_cluster, prologue + text).finish()


def test_transaction_is_refused_if_another_task_ended_its_watch(run_with_shared_client):
    output = run_with_shared_client("""
        const endWatch = () => runInOtherTask(() => setKey("unrelated", 1));
        console.log(await increment(() => endWatch().then(() => other.set(key, 100))), await other.get(key));
    """)
    with expect_known_bug("shared-client-loses-watch"):
        assert output == ["aborted 100"]


def test_consecutive_transactions_of_one_task_are_not_refused(run_with_shared_client):
    assert run_with_shared_client("""
        console.log(await increment(), await setKey(key, 5), await increment());
        console.log(await increment(() => client.watch(`${key}-second`)), await setKey(key, 5));
        await client.watch(key);
        console.log(await setKey("dependent", 1), await setKey("unrelated", 1), await increment());
        await client.watch(key);
        await client.unwatch();
        console.log(await setKey(key, 5));
        await client.watch([key, "limit"]);
        console.log(await setKey(key, 5), await setKey("limit", 1));
        await watchAfterAwait();
        console.log(await setKey("dependent", 1), await setKey(key, 5));
    """) == ["OK OK OK", "OK OK", "OK OK OK", "OK", "OK OK", "OK OK"]


def test_task_with_callbacks_is_not_refused(shared_cluster, start_javascript):
    prologue = SHARED_CLIENT_PROLOGUE.replace("CLIENT_EXPRESSION", "connectPrimary()")
    assert start_javascript(shared_cluster, prologue + """
        const incrementWithCallbacks = (callback) => client.watch(key, () => client.get(key, (_, value) => {
          client.multi().set(key, Number(value) + 1).exec((error) => callback(error?.message ?? "OK"));
        }));
        for (let count = 0; count < 3; count++) console.log(await new Promise(incrementWithCallbacks));
        console.log(await setKey("unrelated", 1), await other.get(key));
    """).finish() == ["OK", "OK", "OK", "OK 3"]


def test_tasks_that_use_a_pooled_client_in_turn_are_not_refused(run_with_shared_client):
    """The first task releases the client without UNWATCH, and later starts again at WATCH."""
    assert run_with_shared_client("""
        await client.watch(key);
        console.log(await runInOtherTask(increment), await increment(), await other.get(key));
    """) == ["OK OK 2"]


def test_final_errors_of_node_redis_are_not_retryable(shared_cluster, start_javascript):
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + f"""
        import {{ isRetryable }} from "{(EXAMPLES / "javascript/client.js").as_uri()}";
        const client = await new PrimaryConnection().getClient();
        const transfer = ["TRANSFER", "final", "nobody", "nobody", "1"];
        const errors = await Promise.all([
          client.sendCommand(transfer), client.multi().addCommand(transfer).execAsPipeline(),
          client.multi().addCommand(transfer).exec(), client.multi().addCommand(["GET", 1n]).exec(),
        ].map((reply) => reply.catch((error) => error)));
        client.destroy();
        errors.push(new errors[0].constructor("BUSY overloaded"));
        errors.push(await client.ping().catch((error) => error));
        console.log(errors.map(isRetryable).join());
    """).finish() == ["false,false,false,false,true,true"]


def test_node_redis_validates_the_transactions_of_derived_clients(shared_cluster, start_javascript):
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + """
        const primary = new PrimaryConnection();
        const [client, pool] = [await primary.getClient(), (await primary.getClient()).createPool()];
        await pool.connect();
        for (const [target, command] of [[await client.duplicate().connect(), ["SET", "other", 1n]],
                                         [pool, ["SET", "other", 1n]], [client, ["MGET", "a", , "b"]]]) {
          const transaction = target.multi().set("derived", "1").addCommand(command);
          await transaction.exec().catch((error) => console.log(error.name));
        }
        await printOutcome(runWithRetry(primary, ["GET", "derived"]));
    """).finish() == ["TypeError"] * 3 + ["null"]


def test_node_redis_sends_no_part_of_a_transaction_that_it_cannot_encode(shared_cluster, start_javascript):
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + """
        const primary = new PrimaryConnection();
        await runWithRetry(primary, ["PING"]);
        const transaction = (await primary.getClient()).multi().set("half", "1");
        await transaction.addCommand(["SET", "other", 1n]).exec().catch((error) => console.log(error.name));
        await printOutcome(runWithRetry(primary, ["GET", "half"]));
    """).finish() == ["TypeError", "null"]


def test_node_redis_builds_its_client_class_once(shared_cluster, start_javascript):
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + """
        const classes = new Set();
        for (const primary of [new PrimaryConnection(), new PrimaryConnection()]) {
          await runWithRetry(primary, ["PING"]);
          classes.add((await primary.getClient()).constructor);
        }
        console.log(classes.size);
    """).finish() == ["1"]


def count_monitor_connections(cluster, start_javascript, connect_expression):
    """Returns how many connections to monitors 10 concurrent evaluations of `connect_expression` open."""
    ports = [parse_address(cluster.get_address(name))[1] for name in cluster.list_running("monitor")]
    [count] = start_javascript(cluster, NODE_REDIS_IMPORT + f"""
        const {{ Socket }} = await import("node:net");
        const {{ connect }} = Socket.prototype;
        let connectionCount = 0;
        Socket.prototype.connect = function (...parameters) {{
          connectionCount += {ports}.includes(parameters.flat()[0].port);
          return connect.apply(this, parameters);
        }};
        await Promise.allSettled(Array.from({{ length: 10 }}, () => {connect_expression}));
        console.log(connectionCount);
    """).finish()
    return int(count)


def test_node_redis_connections_share_a_discovery(shared_cluster, start_javascript):
    count = count_monitor_connections(shared_cluster, start_javascript, "new PrimaryConnection().getClient()")
    assert count == len(shared_cluster.list_running("monitor"))


def test_ioredis_clients_share_their_connections_to_monitors(shared_cluster, start_javascript):
    count = count_monitor_connections(shared_cluster, start_javascript, "connectPrimary().ping()")
    assert count < 10, "each ioredis client has its own handshakes with the monitors"


def test_shared_connection_is_closed_last_and_replaced_after_a_failure(shared_cluster, start_javascript):
    assert start_javascript(shared_cluster, f"""
        import {{ EventEmitter }} from "node:events";
        import {{ acquireConnection }} from "{(EXAMPLES / "javascript/shared_connection.js").as_uri()}";
        const clients = [];
        function createClient() {{
          const client = Object.assign(new EventEmitter(), {{
            sentinel: () => Promise.reject(new Error("timeout")), disconnect: () => (client.status = "end"),
          }});
          clients.push(client);
          return client;
        }}
        const handles = ["first", "second"].map((name) => {{
          const handle = acquireConnection("key", createClient);
          handle.on("message", () => console.log(name));
          return handle;
        }});
        handles[0].disconnect();
        clients[0].emit("message");
        await printOutcome(handles[1].sentinel("PING"));
        console.log(clients.length, clients[0].status);
        acquireConnection("key", createClient);
        handles[1].disconnect();
        acquireConnection("key", createClient);
        console.log(clients.map((client) => client.status ?? "open").join());
    """).finish() == ["second", "timeout", "1 undefined", "end,open"]


def test_redis_py_does_not_return_the_reply_of_an_interrupted_command(shared_cluster, start_program):
    """redis-py 4.3 itself handles the signal, so there only the other interruptions test the example."""
    assert start_program(shared_cluster, PYTHON, "-c", PYTHON_PROLOGUE + """
import contextlib, signal, time
from unittest import mock

def interrupt_with_signal(command):
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.setitimer(signal.ITIMER_REAL, 0.2)
    primary.execute_command(*command)
    time.sleep(60)

def interrupt_command(command):
    with mock.patch.object(primary, "parse_response", side_effect=KeyboardInterrupt):
        primary.execute_command(*command)

def interrupt_pipeline(command):
    pipeline = primary.pipeline(transaction=False).execute_command(*command)
    with mock.patch.object(pipeline, "parse_response", side_effect=KeyboardInterrupt):
        pipeline.execute()

for interrupt in (interrupt_with_signal, interrupt_command, interrupt_pipeline):
    position = module.run_with_retry(primary, "POSITION")
    with contextlib.suppress(KeyboardInterrupt):
        interrupt(("LOG.READ", position, "BLOCK", 1000))
    print(module.run_with_retry(primary, "ECHO", "own"))
""", "client").finish() == ["b'own'"] * 3


def test_redis_py_does_not_return_the_reply_of_an_interrupted_handshake(run_python):
    assert run_python("""
import contextlib

class DeadlineError(Exception):
    pass

def interrupt_handshake(connection):
    connection.redis_connect_func = None
    connection._parser.on_connect(connection)
    connection.send_command("LOG.READ", position, "BLOCK", 1000)
    raise DeadlineError

async def interrupt_asyncio_handshake(connection):
    connection.redis_connect_func = None
    connection._parser.on_connect(connection)
    await connection.send_command("LOG.READ", position, "BLOCK", 1000)
    raise DeadlineError

async def main():
    global position
    position = await complete(module.run_with_retry(primary, "POSITION"))
    [connection] = primary.connection_pool._available_connections
    await complete(connection.disconnect())
    is_asyncio = inspect.iscoroutinefunction(connection.connect)
    connection.redis_connect_func = interrupt_asyncio_handshake if is_asyncio else interrupt_handshake
    with contextlib.suppress(DeadlineError):
        await complete(module.run_with_retry(primary, "PING"))
    print(await complete(module.run_with_retry(primary, "ECHO", "own")))
""") == ["b'own'"]


def test_node_redis_commits_no_transaction_that_lost_its_connection(shared_cluster, start_javascript):
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + """
        const primary = new PrimaryConnection();
        const getOutcome = (reply) => reply.then(() => "committed", (error) => error.message.split(" ")[0]);
        await runWithRetry(primary, ["WATCH", "split:limit"]);
        (await primary.getClient()).destroy();
        await runWithRetry(primary, ["PING"]);
        console.log(await getOutcome((await primary.getClient()).multi().set("split:limit", "1").exec()));
        console.log(await runWithRetry(primary, ["EXISTS", "split:limit"]));

        (await primary.getClient()).destroy();
        await runWithRetry(primary, ["PING"]);
        console.log(await getOutcome((await primary.getClient()).multi().ping().exec()));
    """).finish() == ["EXECABORT", "0", "committed"]


def test_node_redis_refuses_a_separate_multi(shared_cluster, start_javascript):
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + """
        const primary = new PrimaryConnection();
        console.log(await runWithRetry(primary, ["multi"]).catch((error) => error.name));
        (await primary.getClient().catch(() => {}))?.destroy();
        console.log(await runWithRetry(primary, ["SET", "separate:later", 1]));

        const commands = [["MULTI"], ["SET", "separate:debit", 1], ["EXEC"]];
        try {
          await Promise.all(commands.map((command) => primary.callBuffer(...command)));
        } catch (error) {
          console.log(error.name);
        }
        await new Promise(setImmediate); // The rest of that tick is refused too.
        console.log(await runWithRetry(primary, ["EXISTS", "separate:debit"]));
    """).finish() == ["TypeError", "OK", "TypeError", "0"]


@pytest.mark.parametrize("client_expression", [
    "connectPrimary()", "connectPrimary().duplicate({ enableAutoPipelining: true })",
    "new PrimaryConnection()",
])
def test_refused_multi_stops_the_commands_of_the_same_tick(shared_cluster, start_javascript,
                                                           client_expression):
    assert start_javascript(shared_cluster, NODE_REDIS_IMPORT + f"""
        const primary = {client_expression};
        const key = `same-tick:${{process.pid}}`;
        await runWithRetry(primary, ["PING"]);
        const commands = [["MULTI"], ["SET", key, 1], ["EXEC"]];
        for (const send of [(words) => runWithRetry(primary, words, 1000),
                            async (words) => primary.callBuffer(...words)]) {{
          const results = await Promise.allSettled(commands.map(send));
          console.log(results.map(({{ reason }}) => reason?.name).join());
        }}
        console.log(await runWithRetry(primary, ["EXISTS", key]));
    """).finish() == ["TypeError,TypeError,TypeError"] * 2 + ["0"]


@pytest.mark.parametrize("write_expression", [
    'primary.pipeline().set(key, 1).exec()', 'primary.set(key, 1)',
], ids=["explicit", "automatic"])
def test_refused_multi_stops_a_pipeline_of_the_same_tick(shared_cluster, start_javascript, write_expression):
    lines = start_javascript(shared_cluster, f"""
        const primary = connectPrimary().duplicate({{ enableAutoPipelining: true }});
        const key = `pipelined:${{process.pid}}`;
        await runWithRetry(primary, ["PING"]);
        await Promise.allSettled([runWithRetry(primary, ["MULTI"]), (async () => {write_expression})()]);
        console.log(await runWithRetry(primary, ["EXISTS", key]));
    """).finish()
    with expect_known_bug("refused-multi-runs-explicit-pipeline", is_strict=False):
        assert lines == ["0"]


def test_redis_py_refuses_multi_and_watch_outside_a_pipeline(run_python):
    assert run_python("""
async def main():
    for command in (["MULTI"], ["watch", "key"]):
        try:
            await complete(module.run_with_retry(primary, *command))
        except redis.DataError:
            print("DataError")
""") == ["DataError"] * 2


def test_redis_py_exec_fails_if_its_watch_was_on_another_connection(run_python):
    assert run_python("""
async def main():
    for has_read in (True, False):
        pipeline = primary.pipeline()
        await complete(module.run_with_retry(pipeline, "WATCH", "lost"))
        await complete(pipeline.connection.disconnect())  # As a timeout or a cancellation does.
        await complete(module.run_with_retry(primary, "SET", "lost", "new"))
        try:
            if has_read:
                await complete(pipeline.get("other"))
            pipeline.multi()
            pipeline.set("lost", "stale")
            await complete(pipeline.execute())
        except redis.WatchError:
            print("WatchError")
        print(await complete(module.run_with_retry(primary, "GET", "lost")))
""") == ["WatchError", "b'new'"] * 2


@pytest.mark.parametrize("module_name", ["client", "asyncio_client"])
def test_redis_py_pipeline_leaves_a_silent_primary(cluster, start_program, module_name):
    program = start_program(cluster, PYTHON, "-c", PYTHON_PROLOGUE + """
async def main():
    pipeline = primary.pipeline()
    print(await complete(module.run_with_retry(pipeline, "WATCH", "key")), flush=True)
    sys.stdin.read()
    await complete(pipeline.reset())  # Its UNWATCH times out.
    for _ in range(300):
        try:
            await complete(pipeline.watch("key"))
            pipeline.multi()
            pipeline.set("key", 1)
            return print(await complete(pipeline.execute()))
        except redis.RedisError as error:
            assert isinstance(error, redis.WatchError) or module.is_retryable(error)
        await asyncio.sleep(0.1)

asyncio.run(main())""", module_name)
    program.wait_for_lines(1)
    cluster.pause_processes("main1")
    assert program.finish()[1:] == ["[True]"]


def test_redis_py_pipeline_error_starts_with_its_code(run_python):
    assert run_python("""
async def main():
    primary.execute_command = (
        lambda *command: primary.pipeline(transaction=False).execute_command(*command).execute())
    try:
        await complete(module.run_with_retry(primary, "TRANSFER", "pipelined", "nobody", "nobody", 1))
    except redis.ResponseError as error:
        print(str(error).split()[0])
""") == ["DECLINED"]


def test_redis_py_reports_a_conflict_inside_a_handler_of_a_connection_error(run_python):
    assert run_python("""
async def main():
    try:
        raise redis.ConnectionError("an earlier error")
    except redis.ConnectionError:
        pipeline = primary.pipeline()
        await complete(pipeline.watch("conflict"))
        await complete(primary.incr("conflict"))
        pipeline.multi()
        pipeline.incr("conflict")
        try:
            await complete(pipeline.execute())
        except redis.RedisError as error:
            print(type(error).__name__)
""") == ["WatchError"]


def test_redis_py_repeats_only_a_transaction_that_had_no_effect(run_python):
    assert run_python("""
async def main():
    async def run_transaction(has_conflict):
        pipeline = primary.pipeline()
        await complete(pipeline.watch("count"))
        if has_conflict:
            await complete(primary.set("count", 10))
        parse_response = pipeline.parse_response

        def lose_reply(reply):
            if isinstance(reply, list):
                raise redis.TimeoutError("the reply to EXEC is lost")
            return reply

        async def parse_and_lose_reply(*arguments):
            return lose_reply(await parse_response(*arguments))

        pipeline.parse_response = (parse_and_lose_reply if inspect.iscoroutinefunction(parse_response)
                                   else lambda *arguments: lose_reply(parse_response(*arguments)))
        pipeline.multi()
        pipeline.incr("count")
        try:
            await complete(pipeline.execute())
        except redis.RedisError as error:
            print(type(error).__name__, int(await complete(primary.get("count"))))

    await run_transaction(has_conflict=True)
    await run_transaction(has_conflict=False)
""") == ["WatchError 10", "TimeoutError 11"]


def test_redis_py_leaves_a_standby_after_one_redirect(shared_cluster, run_python):
    assert run_python(f"""
async def main():
    monitors = primary.connection_pool.sentinel_manager
    discover_master = monitors.discover_master

    def name_standby_once(service_name):
        monitors.discover_master = discover_master
        address = {parse_address(shared_cluster.get_address("main2"))}
        return asyncio.sleep(0, address) if inspect.iscoroutinefunction(discover_master) else address

    monitors.discover_master = name_standby_once
    is_retryable = module.is_retryable
    module.is_retryable = lambda error: print(str(error).split()[0]) or is_retryable(error)
    print(await complete(module.run_with_retry(primary, "GET", "absent", timeout_seconds=10)))
""") == ["REDIRECT", "None"]


@pytest.mark.parametrize("command", [(PYTHON, EXAMPLES / "python/transfer_with_retry.py"),
                                     ("node", EXAMPLES / "javascript/transfer_with_retry.js")],
                         ids=["python", "javascript"])
def test_monitor_address_may_be_ipv6(shared_cluster, start_program, command):
    host, port = parse_address(shared_cluster.get_address("monitor1"))
    program = start_program(shared_cluster, "env", f"SITELOG_MONITORS=[::ffff:{host}]:{port}", *command,
                            "ipv6", "nobody", "nobody", 1)
    assert program.finish() == ["DECLINED unknown account: debit account 'nobody'"]
