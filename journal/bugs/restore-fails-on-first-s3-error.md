# A restore did not repeat its first request

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** A bucket answered 503 for the first 2 s, and the restore ended after 0.5 s.

**Cause.** To report a wrong URL at once, nothing was repeated before a request had succeeded.

**Fix.** The first request is repeated too, and the first failure is printed at once. The S3 client also repeats 408,
502, 504, `RequestTimeout` and a reset connection.

**Test.** `RetryingStoreTest.RepeatsUnlessTheLastRequestFailedForGood` and
`LocationTest.S3RepeatsARequestAfterAGatewayErrorOrATruncatedReply`.

**Cost.** A wrong URL or wrong keys end a command after 30 s.
