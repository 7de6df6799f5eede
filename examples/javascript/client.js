// Discovery and retries for the examples. docs/clients.md lists the $SITELOG_ variables.
import { isUtf8 } from "node:buffer";
import fs from "node:fs";
import { setTimeout } from "node:timers/promises";
import { createSecureContext } from "node:tls";
import Redis, { SentinelConnector } from "ioredis";
import { acquireConnection } from "./shared_connection.js";

export const SERVICE_NAME = "sitelog";
export const NODE_TIMEOUT_MS = 2000;
export const MONITOR_TIMEOUT_MS = 400; // A silent monitor costs this much in each attempt.
export const RETRY_INTERVAL_MS = 100;
const RETRYABLE_ERROR = /^(NOQUORUM|BUSY|READONLY|UNKNOWN|REDIRECT|TRYAGAIN)\b/;

export const monitors = process.env.SITELOG_MONITORS.split(",").map((address) => {
  const separatorIndex = address.lastIndexOf(":");
  const host = address.slice(0, separatorIndex).replace(/^\[(.*)\]$/, "$1");
  return { host, port: Number(address.slice(separatorIndex + 1)) };
});

const { SITELOG_CA_FILE: caFile, SITELOG_USER: username, SITELOG_PASSWORD_FILE: passwordFile } = process.env;
// Without `secureContext`, every connection builds its own, which blocks the event loop.
export const tls = caFile ? { secureContext: createSecureContext({ ca: fs.readFileSync(caFile) }) } : undefined;
export const credentials = username ? { username, password: fs.readFileSync(passwordFile, "utf8").trimEnd() } : {};

async function requirePrimary(monitor) {
  const timeouts = { connectTimeout: MONITOR_TIMEOUT_MS, commandTimeout: MONITOR_TIMEOUT_MS, disconnectTimeout: 0 };
  const client = new Redis({ ...monitor, ...credentials, ...timeouts, tls, retryStrategy: null, enableReadyCheck: false });
  client.on("error", () => {}); // The command fails too.
  const address = await client.sentinel("GET-MASTER-ADDR-BY-NAME", SERVICE_NAME).finally(() => client.disconnect());
  if (!address) throw new Error(`the monitor ${monitor.host}:${monitor.port} names no primary`);
}

// All clients share a running check, because each one costs a handshake with every monitor.
let discoveryCheck;
function canDiscoverPrimary() {
  discoveryCheck ??= Promise.any(monitors.map(requirePrimary))
    .then(() => true, () => false)
    .finally(() => (discoveryCheck = undefined));
  return discoveryCheck;
}

// After a normal close, the kernel keeps sending a timed-out write, even when the program has ended. This makes
// every close of the connected `socket` act as resetAndDestroy(), which itself refuses a TLS socket.
export function enableResetOnClose(socket) {
  const tcpHandle = socket._handle._parent ?? socket._handle;
  tcpHandle.close = tcpHandle.reset;
  socket.end = () => socket.destroy(); // A reset fails while a shutdown is pending.
}

// A node may still hold writes of a client's previous connection, which could undo later ones. Await this before
// the new connection's first command. `connections` has the client's last connection to each address.
export async function killPreviousConnection(connections, { host, port }, sendCommand) {
  const address = `${host}:${port}`;
  const previousId = connections.get(address)?.id;
  const [id] = await Promise.all([
    sendCommand(["CLIENT", "ID"]), previousId && sendCommand(["CLIENT", "KILL", "ID", previousId]),
  ]);
  const connection = { host, port, id: String(id), unansweredCount: 0 };
  connections.set(address, connection);
  return connection;
}

// Counts a request on `connection` as unanswered, unless its promise `reply` settles with a reply of the node.
export async function trackReply(connection, reply) {
  connection.unansweredCount++;
  try {
    const result = await reply;
    connection.unansweredCount--;
    return result;
  } catch (error) {
    if (isErrorReply(error)) connection.unansweredCount--;
    throw error;
  }
}

async function killConnection({ host, port, id, servername }, { username, password, tls }) {
  const timeouts = { connectTimeout: NODE_TIMEOUT_MS, commandTimeout: NODE_TIMEOUT_MS, disconnectTimeout: 0 };
  const client = new Redis({
    host, port, username, password, ...timeouts, tls: tls && { servername, ...tls },
    retryStrategy: null, enableReadyCheck: false,
  });
  client.on("error", () => {}); // The command fails too.
  await client.call("CLIENT", "KILL", "ID", id).finally(() => client.disconnect());
}

// A proxy may still hold the requests of the closed `connections`, and the program's successor does not know their
// ids. Every call waits for a connection's one kill. This never rejects, and takes at most NODE_TIMEOUT_MS.
export function killUnansweredConnections(connections, options) {
  const unanswered = [...connections.values()].filter(({ unansweredCount }) => unansweredCount > 0);
  return Promise.allSettled(unanswered.map((connection) => (connection.kill ??= killConnection(connection, options))));
}

// A caller that does not await a MULTI sends the rest of its transaction before the next microtask.
const clientsWithRefusedMulti = new WeakSet();
export function refuseSeparateTransaction(client, [name]) {
  if (String(name).toUpperCase() === "MULTI") {
    clientsWithRefusedMulti.add(client);
    queueMicrotask(() => clientsWithRefusedMulti.delete(client));
  }
  if (clientsWithRefusedMulti.has(client)) {
    throw new TypeError("use multi()...exec(): after a reconnection, separate commands would run outside MULTI");
  }
}

// Names the last known node while no monitor answers. A deposed primary refuses commands.
class FallbackConnector extends SentinelConnector {
  #lastResult;
  #failureCount = 0;

  // Only a subscription has `overrides`. It cannot share a connection with requests.
  connectToSentinel(endpoint, overrides) {
    const { sentinelUsername, sentinelPassword } = this.options;
    const key = JSON.stringify([endpoint.host, endpoint.port, sentinelUsername, sentinelPassword, Boolean(overrides)]);
    return acquireConnection(key, () => super.connectToSentinel(endpoint, overrides));
  }

  async resolve(...parameters) {
    let result;
    try {
      result = await super.resolve(...parameters);
    } catch (error) {
      if (!this.#lastResult || ++this.#failureCount < monitors.length) throw error;
      result = this.#lastResult;
    }
    this.#failureCount = 0;
    this.#lastResult = result ?? this.#lastResult;
    return result;
  }
}

// ioredis replaces a lost connection without telling the program, and keeps a silent one.
class FailoverClient extends Redis {
  #watchSocket; // The socket of the WATCH that guards the next EXEC.
  #isLeavingNode = false;
  #connections = new Map();
  #connection; // The current one.

  constructor(options) {
    super({ ...options, Connector: FallbackConnector, enableReadyCheck: true });
    this.on("connect", () => this.stream.writable && enableResetOnClose(this.stream));
    this.on("end", () => killUnansweredConnections(this.#connections, this.options)); // As after quit().
  }

  // Await the result before process.exit().
  disconnect(reconnect = false) {
    super.disconnect(reconnect);
    return reconnect ? undefined : killUnansweredConnections(this.#connections, this.options);
  }

  sendCommand(command, pipeline) {
    const name = command.name.toLowerCase();
    if (!pipeline && name === "multi" && this.options.enableAutoPipelining) {
      this.options.enableAutoPipelining = false; // It would defer the rest of this tick past the guard.
      queueMicrotask(() => (this.options.enableAutoPipelining = true));
    }
    if (!pipeline) refuseSeparateTransaction(this, [name]);
    // Otherwise ioredis queues the command, and calls this again on the next connection.
    if (this.status === "ready" && this.stream.writable) {
      this.#guardWatch(name);
      this.#leaveNodeOnFailure(command);
      trackReply(this.#connection, command.promise).catch(() => {}); // The caller gets the error too.
    }
    return super.sendCommand(command, pipeline);
  }

  // ioredis's own method returns a plain Redis.
  duplicate(overrides) {
    return new FailoverClient({ ...this.options, ...overrides });
  }

  // ioredis holds the program's commands until `callback` is called.
  _readyCheck(callback) {
    if (!this.stream.writable) return callback(new Error("the connection closed during its handshake"));
    const { remoteAddress: host, remotePort: port, _host: servername } = this.stream;
    const sendCommand = ([name, ...parameters]) => super.sendCommand(new Redis.Command(name.toLowerCase(), parameters));
    const killed = killPreviousConnection(this.#connections, { host, port }, sendCommand)
      .then((connection) => (this.#connection = Object.assign(connection, { servername })));
    killed.catch(() => {}); // It may fail before the ready check ends.
    super._readyCheck((error, info) => killed.then(() => callback(error, info), callback));
  }

  // A WATCH ends with its connection. The node refuses one without keys, and then fails the next EXEC.
  #guardWatch(name) {
    if (this.#watchSocket && this.#watchSocket !== this.stream) {
      this.#watchSocket = this.stream;
      super.sendCommand(new Redis.Command("watch")).catch(() => {}); // Auto-pipelining would defer call().
    }
    if (name === "watch") this.#watchSocket = this.stream;
    if (["exec", "discard", "unwatch", "reset"].includes(name)) this.#watchSocket = undefined;
  }

  // Keeps the connection while no monitor names a primary, because the client could open no other.
  #leaveNodeOnFailure(command) {
    const socket = this.stream;
    const oldByteCount = socket.bytesRead;
    const sendTime = performance.now();
    command.promise.catch(async (error) => {
      const isRedirected = error.message.startsWith("REDIRECT");
      // A command that waited for this connection can time out at once, which says nothing about the node.
      const hasWaited = performance.now() - sendTime > NODE_TIMEOUT_MS / 2;
      const shouldLeave = () => socket.writable && (isRedirected || (hasWaited && socket.bytesRead === oldByteCount));
      if (this.#isLeavingNode || !shouldLeave()) return;
      this.#isLeavingNode = true;
      while (shouldLeave() && !(await canDiscoverPrimary())) await setTimeout(RETRY_INTERVAL_MS);
      this.#isLeavingNode = false;
      if (shouldLeave()) this.disconnect(/* reconnect */ true);
    });
  }
}

function connectNode(role) {
  const client = new FailoverClient({
    name: SERVICE_NAME,
    sentinels: monitors,
    role,
    failoverDetector: true, // Leaves a silent primary as soon as a monitor announces its successor.
    disconnectTimeout: 0, // A silent primary never answers the close.
    autoResendUnfulfilledCommands: false, // A resent SET NX, DEL or INCRBY would meet its own effect.
    autoPipeliningIgnoredCommands: ["MULTI"], // ioredis excludes only "multi" by itself.
    commandTimeout: NODE_TIMEOUT_MS,
    connectTimeout: MONITOR_TIMEOUT_MS,
    sentinelCommandTimeout: MONITOR_TIMEOUT_MS,
    retryStrategy: () => 50,
    sentinelRetryStrategy: () => RETRY_INTERVAL_MS,
    sentinelReconnectStrategy: () => RETRY_INTERVAL_MS, // The default misses announcements for 60 s.
    ...credentials,
    sentinelUsername: credentials.username,
    sentinelPassword: credentials.password,
    tls,
    sentinelTLS: tls,
    enableTLSForSentinelMode: true,
    stringNumbers: true, // Amounts have 64 bits; convert them with BigInt.
  });
  return client.on("error", (error) => console.error(`reconnecting after: ${error.message}`));
}

export const connectPrimary = () => connectNode("master");
export const connectStandby = () => connectNode("slave");

// ioredis names an error reply ReplyError. node-redis derives it from a class ErrorReply, which needs no import here.
function isErrorReply(error) {
  for (let object = error; object; object = Object.getPrototypeOf(object)) {
    if (["ReplyError", "ErrorReply"].includes(object.constructor.name)) return true;
  }
  return false;
}

// Any other error is a timeout or a lost connection, unless an argument is invalid.
export function isRetryable(error) {
  return isErrorReply(error) ? RETRYABLE_ERROR.test(error.message) : !(error instanceof TypeError);
}

// Ids, values and payloads are arbitrary bytes. One that is not UTF-8 stays a Buffer.
function decodeReply(reply) {
  if (Array.isArray(reply)) return reply.map(decodeReply);
  return Buffer.isBuffer(reply) && isUtf8(reply) ? reply.toString() : reply;
}

// Repeats an idempotent command until its reply is final. After the timeout, the outcome is unknown.
export async function runWithRetry(client, command, timeoutMs = 60_000) {
  refuseSeparateTransaction(client, command);
  const deadline = performance.now() + timeoutMs;
  for (;;) {
    try {
      return decodeReply(await client.callBuffer(...command));
    } catch (error) {
      if (!isRetryable(error) || performance.now() > deadline) throw error;
    }
    await setTimeout(RETRY_INTERVAL_MS);
  }
}

// ioredis returns a map as a flat name-value array.
export function parseMap(reply) {
  return Object.fromEntries(reply.flatMap((name, index) => (index % 2 === 0 ? [[name, reply[index + 1]]] : [])));
}
