// Usage: node javascript_load.mjs ioredis|node-redis ACCOUNT. See failover_matrix.py.
import { setTimeout } from "node:timers/promises";
import { connectPrimary, runWithRetry } from "../../../examples/javascript/client.js";
import { PrimaryConnection } from "../../../examples/javascript/node_redis_client.js";

const WORKER_COUNT = 4;
const [library, account] = process.argv.slice(2);

const client = library === "ioredis" ? connectPrimary() : new PrimaryConnection();
let isStopping = false;
let nextNumber = 0;
process.stdin.on("end", () => (isStopping = true)).resume();

async function sendTransfers() {
  while (!isStopping) {
    const transferId = `${account}-${nextNumber++}`;
    console.log(transferId, await runWithRetry(client, ["TRANSFER", transferId, "source", account, "1"]));
    await setTimeout(20);
  }
}

await Promise.all(Array.from({ length: WORKER_COUNT }, sendTransfers));
process.exit();
