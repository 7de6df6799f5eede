// Usage: node javascript_load.mjs ioredis|node-redis|sentinel ACCOUNT. See failover_matrix.py.
//
// The first two use a gateway, with default settings and no retry. Their libraries would reconnect silently, so a
// lost connection ends the program.
import { createRequire } from "node:module";
import { setTimeout } from "node:timers/promises";
import { readConnectionOptions } from "../../../examples/javascript/client.js";

const WORKER_COUNT = 4;
const requireLibrary = createRequire(new URL("../../../examples/javascript/", import.meta.url));
const [mode, account] = process.argv.slice(2);
const { host, port, tls, username, password } = readConnectionOptions();

function failProgram(error) {
  console.error("the connection has ended", error);
  process.exit(1);
}

// Each returns a function that sends one command.
const connectors = {
  ioredis() {
    const client = new (requireLibrary("ioredis"))({ host, port, tls, username, password }).on("close", failProgram);
    return (command) => client.call(...command);
  },
  async "node-redis"() {
    const socket = { host, port, tls: Boolean(tls), ...tls };
    const client = await requireLibrary("redis").createClient({ socket, username, password }).on("error", failProgram).connect();
    return (command) => client.sendCommand(command);
  },
  // Uses the manual's settings for direct connections.
  sentinel() {
    const client = new (requireLibrary("ioredis"))({
      name: "sitelog",
      sentinels: process.env.SITELOG_MONITORS.split(",").map((text) => text.split(":")).map(([host, port]) => ({ host, port })),
      failoverDetector: true,
      disconnectTimeout: 0,
      autoResendUnfulfilledCommands: false,
      commandTimeout: 2000,
      connectTimeout: 400,
      sentinelCommandTimeout: 400,
      retryStrategy: () => 100,
      sentinelRetryStrategy: () => 100,
      sentinelReconnectStrategy: () => 100,
      username,
      password,
      tls,
      sentinelUsername: username,
      sentinelPassword: password,
      sentinelTLS: tls,
      enableTLSForSentinelMode: true,
    }).on("error", () => {});
    return async (command) => {
      for (;;) {
        const socket = client.stream;
        try {
          return await client.call(...command);
        } catch {
          // ioredis fails the commands of a closed connection once the next one is ready. Closing that one too
          // would fail the other workers' commands, without end.
          if (client.status === "ready" && client.stream === socket) client.disconnect(true);
          await setTimeout(100);
        }
      }
    };
  },
};

const sendCommand = await connectors[mode]();
let isStopping = false;
let nextNumber = 0;
process.stdin.on("end", () => (isStopping = true)).resume();

async function sendTransfers() {
  while (!isStopping) {
    const transferId = `${account}-${nextNumber++}`;
    console.log(transferId, await sendCommand(["TRANSFER", transferId, "source", account, "1"]));
    await setTimeout(20);
  }
}

await Promise.all(Array.from({ length: WORKER_COUNT }, sendTransfers));
process.exit();
