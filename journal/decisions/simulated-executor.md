# Simulating the real executor and reader

The simulator had its own 60 lines of batching and read barriers, because the executor owned timers, a mailbox and a
thread pool. So no seed could find a bug in the code that decides when a client gets its answer.

The executor is now a single-threaded class that takes the time as an argument. `ExecutorDriver` gives it the threads of
a node, and `SimulatedClients` gives it scheduled steps. The reader already had no threads. Running Asio itself on
simulated time would have covered the driver too, but its order of handlers is not under a seed's control.

The simulated clients gained what the copy lacked: writes that log nothing, `AFTER` and `READONLY` reads, refusals,
timeouts, and prefetches that are up to 400 ms old. They found no bug in 300 seeds. Four mutations show that they can:

| Removed guard | First seed with a violation |
|---|---|
| A read waits for its barrier | 17 |
| `AFTER` waits for its position | 0 |
| A `DEL` of a missing key waits for a barrier | 296 |
| A retry waits for the first attempt's commit | 1 |

Command: `simulator_NAME --seeds 3000 --expect-violation`. Parsing, pipelining and the moves between I/O threads are
still not simulated.
