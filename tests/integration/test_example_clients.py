"""The connections of examples/, when a connection is lost, silent, or open to the wrong node."""

import json

import pytest

from .stock_clients import failover_matrix
from .support.programs import EXAMPLES, PYTHON
from .support.resp import parse_address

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
