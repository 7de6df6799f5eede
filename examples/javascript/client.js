// Connects to a gateway, which hides failovers. See docs/clients.md for the environment variables.
import fs from "node:fs";
import Redis from "ioredis";

export function readConnectionOptions() {
  const { SITELOG_GATEWAY = "127.0.0.1:7486", SITELOG_CA_FILE, SITELOG_USER, SITELOG_PASSWORD_FILE } = process.env;
  const [, host, port] = SITELOG_GATEWAY.match(/^\[?(.*?)\]?:(\d+)$/);
  return {
    host,
    port: Number(port),
    tls: SITELOG_CA_FILE ? { ca: fs.readFileSync(SITELOG_CA_FILE) } : undefined,
    username: SITELOG_USER,
    password: SITELOG_USER && fs.readFileSync(SITELOG_PASSWORD_FILE, "utf8").replace(/\r?\n$/, ""),
  };
}

export function connectGateway() {
  return new Redis({
    ...readConnectionOptions(),
    stringNumbers: true, // Amounts have 64 bits; convert them with BigInt.
    // If the gateway itself ends, ioredis would repeat an unanswered INCRBY on its next connection. This fails it.
    maxRetriesPerRequest: 0,
    autoPipeliningIgnoredCommands: ["MULTI"], // With enableAutoPipelining, ioredis would send it after a later pipeline.
  });
}

// A map is a flat array of names and values.
export function parseMap(reply) {
  return Object.fromEntries(reply.flatMap((name, index) => (index % 2 === 0 ? [[name, reply[index + 1]]] : [])));
}
