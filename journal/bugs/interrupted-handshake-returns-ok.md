# After an interrupted handshake, redis-py returned OK for a declined transfer

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A signal handler's exception interrupted the opening of a connection. The next transfer was declined, but returned `OK`.

**Cause.** redis-py closes a connection after a failed handshake only for its own errors. The reply to `AUTH` or `CLIENT SETINFO` stayed
unread. The [earlier fix](redis-py-7-returns-previous-reply.md) covered reads and commands, but not the time between a handshake's send and its read.

**Fix.** `Connection.connect` of both Python examples disconnects after any exception. It has no cost.

**Tests.** `test_redis_py_does_not_return_the_reply_of_an_interrupted_handshake`.
