# With TLS, redis-py's failover check made healthy requests time out

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** With 100 requests in `LOG.READ BLOCK`, or after a pause of 0.8 s, requests took up to 12 s and timed out.

**Cause.** Since the fix of [idle-client-resumes-late](idle-client-resumes-late.md), each late reply ran its own discovery. Each concurrent
discovery opened a connection to a monitor, and built a TLS context for it.

**Fix.** A `Sentinel` starts one such discovery every 0.25 s at most. Every waiting request compares its address with the last result.

**Cost.** An asyncio request can notice a failover 0.1 s later.

**Test.** `test_late_replies_share_their_discoveries`.
