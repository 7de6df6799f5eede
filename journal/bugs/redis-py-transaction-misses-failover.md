# A watched redis-py transaction stayed on a silent primary

**Who found it.** A model-labelled tester of the clients.

**How it showed.** With redis-py 7.4 and a paused primary, a loop that reused one pipeline never resumed, and `transaction()` took 3 to 7 s longer
than the cluster.

**Cause.** `Pipeline.reset` sent `UNWATCH` on the closed connection, 7.4 reopened that without asking the monitors, and the
timeout ended the reset before it had released the connection.

**Fix.** The example's `reset` sends `UNWATCH` only on an open connection, and always completes. Its `Connection` asks the
monitors for every reconnection.

**Cost.** None.

**Tests.** `test_redis_py_pipeline_leaves_a_silent_primary`. On 4.3.4 it shows the incomplete reset. The reconnection without
monitors needs 7.4, which was run by hand.
