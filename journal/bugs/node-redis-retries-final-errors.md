# isRetryable took node-redis's final errors for lost connections

**Who found it.** A model-labelled tester of the clients.

**How it showed.** For a request on `getClient()`'s client, `isRetryable` was true for `DECLINED`, and for the `MultiErrorReply` of a
committed `EXEC`.

**Cause.** It recognised a reply by the name `ReplyError`, which only `PrimaryConnection.callBuffer` gave to node-redis's errors.

**Fix.** `isRetryable` recognises the reply classes of both libraries, and takes a `TypeError` as final. `PrimaryConnection` wraps an error
reply to its handshake, which stays retryable.

**Cost.** None.

**Test.** `test_final_errors_of_node_redis_are_not_retryable`.
