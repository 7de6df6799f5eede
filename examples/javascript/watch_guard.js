// Any EXEC or UNWATCH ends every WATCH of its connection, also one of another task that shares the client.
//
// A WATCH belongs to the async context that sent it, and to every context that descends from that one. The guard
// refuses the next transaction of those contexts only if a command of another context ended the WATCH.
import { AsyncLocalStorage } from "node:async_hooks";

// The transaction was not sent. Start again at WATCH.
export class WatchError extends Error {
  name = "WatchError";
}

// Maps each WatchGuard to the calling context's watch. A map is never modified, because contexts share it.
const contextWatches = new AsyncLocalStorage();

// One instance follows the commands of one client.
export class WatchGuard {
  #generation = 0; // Increases whenever the connection's watches end.
  #clientReference; // Weak: a client's sockets retain their context, and would retain every earlier client.

  constructor(client) {
    this.#clientReference = new WeakRef(client);
  }

  // Call this synchronously before sending the commands that `commandNames` lists. Throws WatchError.
  trackCommands(commandNames) {
    for (const name of commandNames.map((commandName) => String(commandName).toUpperCase())) {
      if (name === "WATCH" && !this.#getPendingWatch()) this.#startWatch();
      if (name === "MULTI") this.#checkWatch();
      if (["EXEC", "DISCARD", "UNWATCH", "RESET"].includes(name)) this.#endWatches();
    }
  }

  // Until its sender yields, a watch is also in the context of each task that the sender's caller starts, as
  // with Promise.all. So a command in that time removes the watch from its own context, and leaves it pending.
  #getPendingWatch() {
    const watch = contextWatches.getStore()?.get(this);
    if (watch?.hasSenderYielded) return watch.isPending ? watch : undefined;
    if (watch) this.#setContextWatch(undefined);
    return undefined;
  }

  #setContextWatch(watch) {
    const entries = [...contextWatches.getStore() ?? []];
    const otherEntries = entries.filter(([guard, { isPending }]) => guard !== this && isPending && guard.#isClientOpen());
    contextWatches.enterWith(new Map(watch ? [...otherEntries, [this, watch]] : otherEntries));
  }

  #isClientOpen() {
    const client = this.#clientReference.deref();
    return client && (client.isOpen ?? client.status !== "end"); // node-redis has isOpen, and ioredis status.
  }

  #startWatch() {
    const watch = { generation: this.#generation, isPending: true, hasSenderYielded: false };
    queueMicrotask(() => (watch.hasSenderYielded = true));
    this.#setContextWatch(watch);
  }

  #checkWatch() {
    const watch = this.#getPendingWatch();
    if (!watch || watch.generation === this.#generation) return;
    watch.isPending = false;
    throw new WatchError("another EXEC or UNWATCH on this client ended the WATCH; give the WATCH its own client");
  }

  #endWatches() {
    const watch = this.#getPendingWatch();
    if (watch) watch.isPending = false;
    this.#generation++;
  }
}
