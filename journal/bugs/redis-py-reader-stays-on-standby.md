# A redis-py reader stayed on the demoted primary

**Who found it.** A model-labelled tester of the clients.

**How it showed.** After 2 to 17 switchovers, 1 to 3 of 32 readers got `REDIRECT` on every retry, without end.

**Cause.** A monitor names the old primary for a few milliseconds after it has closed its connections. redis-py reconnects in that
window, and asks the monitors again only after a close, a timeout or `READONLY`.

**Fix.** A standby closes a connection that has sent only plain reads for 0.3 s and got `REDIRECT` for each, which frees any
library. The examples also close their connection at the first `REDIRECT`, which covers `LOG.READ` on a stale standby.

**Rejected.** A close after every `REDIRECT` would drop the rest of a pipeline, and disconnect clients that use the standby on
purpose.

**Cost.** A program that polls a standby with plain reads alone, such as `TRANSFER.GET` of absent ids, must reconnect. go-redis 9,
Jedis and Lettuce were not run in this or the other client sequences: Debian 12 and conda-forge do not package them, and they are
not npm packages.

**Tests.** `ReconnectionTest.StandbyClosesAConnectionThatGetsOnlyRedirects` and
`test_redis_py_leaves_a_standby_after_one_redirect`.
