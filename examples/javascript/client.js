// Discovery and retries for the examples. $SITELOG_MONITORS lists the monitors: host:port,host:port.
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";

const RETRYABLE_ERROR = /^(NOQUORUM|BUSY|READONLY|UNKNOWN|REDIRECT|TRYAGAIN)\b/;

export const monitors = process.env.SITELOG_MONITORS.split(",").map((address) => {
  const separatorIndex = address.lastIndexOf(":");
  return { host: address.slice(0, separatorIndex), port: Number(address.slice(separatorIndex + 1)) };
});

function connectNode(role) {
  const client = new Redis({
    name: "sitelog",
    sentinels: monitors,
    role,
    failoverDetector: true, // Leaves a silent primary as soon as a monitor announces its successor.
    commandTimeout: 2000,
    sentinelCommandTimeout: 2000,
    stringNumbers: true, // Amounts have 64 bits; convert them with BigInt.
  });
  return client.on("error", (error) => console.error(`reconnecting after: ${error.message}`));
}

export const connectPrimary = () => connectNode("master");
export const connectStandby = () => connectNode("slave");

// An error that is not a reply is a timeout or a lost connection.
export const isRetryable = (error) => error.name !== "ReplyError" || RETRYABLE_ERROR.test(error.message);

// Repeats an idempotent command until its reply is final. After the timeout, the outcome is unknown.
export async function runWithRetry(client, command, timeoutMs = 60_000) {
  const deadline = performance.now() + timeoutMs;
  for (;;) {
    try {
      return await client.call(...command);
    } catch (error) {
      if (!isRetryable(error) || performance.now() > deadline) throw error;
    }
    await setTimeout(100);
  }
}

// ioredis returns a map as a flat name-value array.
export function parseMap(reply) {
  return Object.fromEntries(reply.flatMap((name, index) => (index % 2 === 0 ? [[name, reply[index + 1]]] : [])));
}
