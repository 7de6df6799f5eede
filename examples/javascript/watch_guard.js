// Any EXEC or UNWATCH ends every WATCH of its connection, also one of another task that shares the client.
import { AsyncLocalStorage } from "node:async_hooks";

// The transaction was not sent. Start again at WATCH.
export class WatchError extends Error {
  name = "WatchError";
}

// Maps each WatchGuard to the calling task's watch. A task also inherits the watches of the code that started it.
const taskWatches = new AsyncLocalStorage();

// Refuses a transaction whose WATCH has ended. One instance follows the commands of one client.
export class WatchGuard {
  #generation = 0; // Increases whenever the connection's watches end.
  #watchedKeys = new Set();
  // Keys whose watch ended in a task that has none. A WATCH in a nested async function may not reach its caller's context.
  #orphanedKeys = new Set();

  // Call this synchronously before sending `commands`, each an array of a name and arguments. Throws WatchError.
  trackCommands(commands) {
    for (const command of commands) {
      const name = String(command[0]).toUpperCase();
      if (name === "WATCH") this.#addWatch(command.slice(1).map(String));
      if (name === "MULTI") this.#startTransaction(commands);
      if (["UNWATCH", "RESET"].includes(name)) this.#cancelWatch();
      if (["EXEC", "DISCARD", "UNWATCH", "RESET"].includes(name) && this.#watchedKeys.size > 0) {
        this.#generation++;
        this.#watchedKeys = new Set();
      }
    }
  }

  #addWatch(keys) {
    const watches = taskWatches.getStore() ?? new Map();
    let watch = watches.get(this);
    // A repeated key means a retry, or another task that inherited the watch.
    if (!watch?.isPending || keys.some((key) => watch.keys.has(key))) {
      watch = { generation: this.#generation, keys: new Set(), isPending: true };
      taskWatches.enterWith(new Map([...watches].filter(([, { keys }]) => keys.size > 0)).set(this, watch));
    }
    for (const key of keys) {
      watch.keys.add(key);
      this.#watchedKeys.add(key);
      this.#orphanedKeys.delete(key);
    }
  }

  #cancelWatch() {
    const watch = taskWatches.getStore()?.get(this);
    if (!watch) return;
    watch.isPending = false;
    watch.keys.clear();
  }

  // The first transaction after a WATCH may be that of a task that inherited it. So the watch also applies to the
  // first transaction that names each of its keys.
  #startTransaction(commands) {
    const watch = taskWatches.getStore()?.get(this);
    const removeNamedKeys = (keys) => keys.size > 0 &&
      commands.flatMap((command) => command.slice(1)).filter((argument) => keys.delete(String(argument))).length > 0;
    const hasWatch = watch && (removeNamedKeys(watch.keys) || watch.isPending);
    if (watch) watch.isPending = false;
    if (removeNamedKeys(this.#orphanedKeys) || (hasWatch && watch.generation !== this.#generation)) {
      throw new WatchError("another EXEC or UNWATCH on this client ended the WATCH; give the WATCH its own client");
    }
    if (!hasWatch && this.#watchedKeys.size > 0) {
      this.#orphanedKeys = new Set(this.#watchedKeys);
      removeNamedKeys(this.#orphanedKeys);
    }
  }
}
