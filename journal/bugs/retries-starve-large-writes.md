# Retries kept large writes from ever starting

**Who found it.** A model-labelled tester of the clients.

**How it showed.** Beside 5,000 transfers/s, 7 of 12 large batches failed for all 40 s of their retries, with the examples' timeout of 2 s.

**Cause.** A large write reserved its interval on arrival, up to 8 s ahead. The client abandoned it after 2 s, the interval passed unused, and
the retry reserved a later one.

**Fix.** A write that would wait more than 500 ms, half of the shortest documented timeout, gets `BUSY` and reserves nothing. The spacing is unchanged.
A large `EXEC` that also reads large values was scheduled twice, and would have met its own interval at every attempt. Its values now only delay later writes.

**Rejected.** Charging the interval at the start keeps the wait of 8 s, so a write could start just before its client's timeout, and its retry would wait again.

**Cost.** Large writes get `BUSY` sooner, each retry sends the request again, and their order is not that of their first attempts.

**Tests.** `WriteAdmissionTest.LargeWritesThatAreRetriedAfterClientTimeoutAllStart` and `ExtensionOfLargeWriteDelaysTheNextOne`.
