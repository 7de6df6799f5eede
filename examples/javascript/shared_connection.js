// Lets the ioredis clients of a process share their connections to monitors. After a failover, each client would
// otherwise make four TLS handshakes with them, on one event loop.
const connections = new Map();

// Returns a handle with the methods that ioredis's SentinelConnector calls. The handles of one `key` use one result
// of `createClient`, which closes with the last of them.
export function acquireConnection(key, createClient) {
  let connection = connections.get(key);
  if (!connection || connection.client.status === "end") {
    connection = { client: createClient(), handleCount: 0 };
    connection.client.setMaxListeners(0).on("error", () => {}); // The commands fail too.
    connections.set(key, connection);
  }
  connection.handleCount++;
  const { client } = connection;
  const listeners = [];
  const evictConnection = () => connections.get(key) === connection && connections.delete(key);
  // A connection that timed out may stay silent although a new one would work.
  const evictOnFailure = (reply) => reply.catch((error) => {
    evictConnection();
    throw error;
  });
  return {
    sentinel: (...parameters) => evictOnFailure(client.sentinel(...parameters)),
    subscribe: (channel) => evictOnFailure(client.subscribe(channel)),
    on(eventName, listener) {
      listeners.push([eventName, listener]);
      client.on(eventName, listener);
    },
    disconnect() {
      for (const [eventName, listener] of listeners) client.off(eventName, listener);
      if (--connection.handleCount > 0) return;
      evictConnection();
      client.disconnect();
    },
  };
}
