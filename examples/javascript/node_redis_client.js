// A connection to the primary with node-redis, for runWithRetry of client.js. It replaces createSentinel, which
// holds every command while it waits for a monitor, and resends commands that may have taken effect.
import { Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { AbortReadError, ErrorReply, RESP_TYPES, RedisClient, TimeoutError, TimeoutReadError } from "redis";
import {
  MONITOR_TIMEOUT_MS, NODE_TIMEOUT_MS, RETRY_INTERVAL_MS, SERVICE_NAME, credentials, enableResetOnClose,
  killPreviousConnection, killUnansweredConnections, monitors, refuseSeparateTransaction, tls, trackReply,
} from "./client.js";

const FAILOVER_CHECK_INTERVAL_MS = 500; // While a request has no reply.
const TRANSACTION_END_COMMANDS = ["EXEC", "DISCARD", "RESET"];

// Amounts have 64 bits, so convert them with BigInt. Ids, values and payloads are arbitrary bytes.
const typeMapping = { [RESP_TYPES.NUMBER]: String, [RESP_TYPES.BLOB_STRING]: Buffer, [RESP_TYPES.MAP]: Array };

// node-redis's own createClient builds a class for each address, which blocks the event loop for about 70 ms.
const createClient = RedisClient.factory({});

class NoPrimaryError extends Error {}

// node-redis keeps its socket private, but opens it before client.connect() returns.
function connectWithResetOnClose(client) {
  const { connect } = Socket.prototype;
  Socket.prototype.connect = function (...parameters) {
    return connect.apply(this, parameters).once("connect", () => enableResetOnClose(this));
  };
  try {
    return client.connect();
  } finally {
    Socket.prototype.connect = connect;
  }
}

// The client never reconnects, so it neither resends a command nor loses a WATCH.
async function openClient(address, timeoutMs) {
  const client = createClient({
    ...credentials,
    socket: { ...address, tls: Boolean(tls), ...tls, connectTimeout: MONITOR_TIMEOUT_MS, reconnectStrategy: false },
    commandOptions: { typeMapping, timeout: timeoutMs, rejectInFlight: true },
  });
  client.on("error", () => {}); // The commands fail too.
  let handshakeTimer; // A paused process accepts connections, and the handshake has no timeout of its own.
  client.once("connect", () => (handshakeTimer = setTimeout(() => client.destroy(), MONITOR_TIMEOUT_MS)));
  return connectWithResetOnClose(client).finally(() => clearTimeout(handshakeTimer));
}

async function requestPrimaryAddress(monitor) {
  const client = await openClient(monitor, MONITOR_TIMEOUT_MS);
  const command = ["SENTINEL", "GET-MASTER-ADDR-BY-NAME", SERVICE_NAME];
  const address = await client.sendCommand(command).finally(() => client.destroy());
  if (!address) throw new NoPrimaryError(`the monitor ${monitor.host}:${monitor.port} names no primary`);
  return { host: String(address[0]), port: Number(address[1]) };
}

// All PrimaryConnections share a running discovery, because each one costs a handshake with every monitor.
let discovery;
function discoverPrimaryAddress() {
  discovery ??= Promise.any(monitors.map(requestPrimaryAddress)).finally(() => (discovery = undefined));
  return discovery;
}

const getName = (command) => String(command[0]).toUpperCase();

function isNodeFailure(error) {
  if (error instanceof ErrorReply) return /^(READONLY|REDIRECT)\b/.test(error.message);
  return error instanceof TimeoutError || error instanceof TimeoutReadError;
}

// Replaces each request of `client` with intercept(sendRequest, endsWatch). Every command, transaction and pipeline
// passes through one of these methods of `_self`, the object that `client` inherits from.
function interceptRequests(client, intercept) {
  for (const methodName of ["sendCommand", "_executeMulti", "_executePipeline"]) {
    const method = client._self[methodName];
    client._self[methodName] = function (...parameters) {
      const endsWatch = methodName === "_executeMulti" ||
        (methodName === "sendCommand" && ["UNWATCH", ...TRANSACTION_END_COMMANDS].includes(getName(parameters[0])));
      return intercept(() => method.apply(this, parameters), endsWatch);
    };
  }
}

// node-redis skips a command that it cannot encode, and commits the rest of its transaction. The prototype also
// serves the clients of duplicate() and createPool().
const { _executeMulti: executeMulti } = RedisClient.prototype;
RedisClient.prototype._executeMulti = async function (commands, ...parameters) {
  for (const argument of commands.flatMap(({ args }) => [...args])) { // flatMap alone skips a sparse array's holes.
    if (typeof argument === "string" || Buffer.isBuffer(argument)) continue;
    throw new TypeError(`an argument in a transaction must be a string or a Buffer, got ${typeof argument}`);
  }
  return executeMulti.call(this, commands, ...parameters);
};

export class PrimaryConnection {
  #client;
  #address; // The last that a monitor named.
  #replacement; // The running attempt to replace #client.
  #failedClient;
  #connections = new Map();
  #hasWatch = false; // callBuffer has sent a WATCH that guards the next EXEC.

  // Returns a node-redis client. Run a WATCH and its EXEC on one result of this, which no other task uses. For a
  // second connection, create another PrimaryConnection: the client's duplicate() stays with one node.
  async getClient() {
    if (!this.#client?.isReady) await this.#replaceClient();
    return this.#client;
  }

  // Throws for MULTI synchronously, so that a caller that does not await it sends no further command.
  // For a transaction, use multi() of the result of getClient().
  callBuffer(...command) {
    refuseSeparateTransaction(this, command);
    return this.getClient().then((client) => {
      this.#hasWatch ||= getName(command) === "WATCH";
      return client.sendCommand(command.map((word) => (Buffer.isBuffer(word) ? word : String(word))));
    });
  }

  async disconnect() {
    do {
      this.#client?.destroy();
      await this.#replacement?.catch(() => {});
    } while (this.#client?.isOpen);
    await killUnansweredConnections(this.#connections, { ...credentials, tls });
  }

  // A closed client reconnects to the last known primary while no monitor answers. A deposed one refuses commands.
  async #discoverPrimary() {
    try {
      this.#address = await discoverPrimaryAddress();
    } catch (error) {
      const hasAnswer = error.errors.some((cause) => cause instanceof NoPrimaryError);
      if (hasAnswer || !this.#address || this.#client?.isReady) throw error;
    }
    return this.#address;
  }

  async #openNodeClient(address) {
    const client = await openClient(address, NODE_TIMEOUT_MS);
    let connection;
    try {
      connection = await killPreviousConnection(this.#connections, address, (command) => client.sendCommand(command));
    } catch (error) {
      client.destroy();
      throw error;
    }
    interceptRequests(client, (sendRequest, endsWatch) => {
      if (endsWatch && client === this.#client) this.#hasWatch = false;
      return trackReply(connection, this.#runRequest(client, address, sendRequest));
    });
    return client;
  }

  #replaceClient() {
    this.#replacement ??= this.#discoverPrimary()
      .then((address) => this.#openNodeClient(address))
      .then((client) => {
        this.#client?.destroy();
        this.#client = client;
        // A WATCH ends with its connection. The node refuses one without keys, and then fails the next EXEC.
        if (this.#hasWatch) client.sendCommand(["WATCH"]).catch(() => {});
      })
      .catch((error) => {
        // A refused handshake, as at the limit on connections, is not the final reply to a request.
        throw error instanceof ErrorReply ? new Error(error.message, { cause: error }) : error;
      })
      .finally(() => (this.#replacement = undefined));
    return this.#replacement;
  }

  async #runRequest(client, address, sendRequest) {
    const timer = setInterval(() => this.#leaveDeposedNode(client, address), FAILOVER_CHECK_INTERVAL_MS);
    try {
      return await sendRequest();
    } catch (error) {
      if (isNodeFailure(error)) this.#leaveNode(client);
      // An abort can precede the timeout, so a PING without a signal tests the node.
      if (error instanceof AbortReadError) client.ping().catch(() => {});
      throw error;
    } finally {
      clearInterval(timer);
    }
  }

  // Otherwise a request that starts at the end of a failover waits for its whole timeout.
  async #leaveDeposedNode(client, address) {
    const { host, port } = await discoverPrimaryAddress().catch(() => address);
    if (host !== address.host || port !== address.port) await this.#leaveNode(client);
  }

  // Keeps `client` in use until another connection is open, because the monitors may be down.
  async #leaveNode(client) {
    if (this.#failedClient === client) return;
    this.#failedClient = client;
    while (client.isReady) await this.#replaceClient().catch(() => sleep(RETRY_INTERVAL_MS));
  }
}
