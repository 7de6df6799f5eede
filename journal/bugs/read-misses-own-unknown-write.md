# A read missed its connection's write that had got UNKNOWN

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** `INCRBY` got `UNKNOWN`, the `GET` behind it returned 0, and a later `GET` returned 5.

**Cause.** `UNKNOWN` left the connection's position as it was, so the next read did not wait for the write.

**Fix.** After `UNKNOWN`, the gateway sends a barrier before the next read or `POSITION`. A direct connection had the
same mistake after `commit_timeout`; its reads now wait until the write's position is committed or void. See the
decision on [positions](../decisions/connection-positions.md).

**Test.** Both simulations now require each read to show every earlier write that takes effect. Directly:
`UnconfirmedWriteGetsUnknownAndMayStillCommit`.

**Cost.** One round trip after each `UNKNOWN`. While the cluster cannot decide the write, that connection's reads wait
and then get `TRYAGAIN`, also with `READONLY` or `AFTER`.
