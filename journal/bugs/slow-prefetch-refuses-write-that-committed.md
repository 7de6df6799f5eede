# A DEL whose prefetch could be repeated in time got BUSY at every attempt

**Who found it.** A model-labelled tester of the fixes to writes and clients.

**How it showed.** With a read delay of 2 ms and another connection writing keys, a `DEL` of 200 cold values of 128 KiB got `BUSY` 10 times in a row. It had committed before.

**Cause.** The [fix for large deletions](delete-of-large-values-stops-payments.md) refused a large write at once if its prefetch was stale and had taken over 100 ms.
A repetition has 500 ms.

**Fix.** That refusal is removed. A higher threshold was rejected: the first prefetch's duration includes its wait for a worker, and the repetition may find its blocks cached.

**Cost.** All writes again wait for such a repetition, up to `max_queue_delay`.

**Tests.** `test_stale_slow_prefetch_is_repeated`. It replaces the unit test of the refusal.
