# One HTTP request overflowed a thread's stack

**Who found it.** A model-labelled tester of the guards and limits.

**How it showed.** `GET /health` with 4,000 ranges ended every node and monitor whose threads had 2 MiB of stack, as they have under `ulimit -s unlimited`.

**Cause.** cpp-httplib matches `Range` with libstdc++'s recursive `std::regex`, before the callback in which the router cleared the ranges.

**Fix.** No route reads a header field, so the router passes only the request line to the library, which splits that without a regex.

**Not changed.** The same library matches the status line of etcd's responses with a regex, and has no hook before that. Only a server that the monitor
trusts with the cluster record can send one.

**Cost.** A malformed `Range` gets the whole page instead of 416, and `ServerTest.IgnoresRangesAndCompression` expects that.

**Test.** `RouterTest.LongRangeHeaderFitsInSmallStack`.
