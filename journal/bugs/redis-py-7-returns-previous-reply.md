# redis-py 7.4 returned the previous command's reply

**Who found it.** A model-labelled tester of the clients.

**How it showed.** After a signal handler's exception had interrupted one transfer, the next, which was declined, returned the first
one's position. After an `UNWATCH` had timed out, it returned `OK`.

**Cause.** In 7.4, a blocking Sentinel connection stays open when a read fails, so it returned to the pool with a reply outstanding.
4.3 does the same if the interruption comes between the send and the read, or between two replies of a pipeline.

**Fix.** `disconnect_on_failure` in `client.py` surrounds every read, command and pipeline. The asyncio client can be interrupted
only where redis-py disconnects already.

**Cost.** The example overrides four private methods of redis-py.

**Tests.** `test_redis_py_does_not_return_the_reply_of_an_interrupted_command`. On 4.3.4, which CI has, two of its three
interruptions fail without the fix; the signal needs 7.4, which was run by hand.
