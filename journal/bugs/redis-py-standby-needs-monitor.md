# The Python example could not reconnect to a standby without monitors

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** With all monitors down, `connect_standby()`'s client failed after its first lost connection, although the standbys ran.

**Cause.** The example's `Sentinel` remembered only the primary.

**Fix.** It also returns the last known standbys while no monitor answers. It has no cost.

**Tests.** `test_redis_py_reconnects_to_a_standby_without_monitors`.
