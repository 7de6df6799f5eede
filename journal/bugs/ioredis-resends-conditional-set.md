# ioredis resent SET NX, and got nil for its own write

**Who found it.** A model-labelled tester of the clients.

**How it showed.** The primary was killed after it had replicated a `SET ... NX`. The client got nil, although the key held its
value.

**Cause.** ioredis resends every unanswered command on its next connection by default.

**Fix.** The example sets `autoResendUnfulfilledCommands: false`, so the command fails with an unknown outcome. node-redis's
`createSentinel` resends too; its example no longer uses it. The Python examples already had no automatic retry.

**Cost.** A command outside `runWithRetry` now fails at a failover.

**Tests.** `test_ioredis_does_not_resend_a_command`.
