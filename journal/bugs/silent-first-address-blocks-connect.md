# A silent first address hid the other addresses of a name

**Who found it.** A model-labelled tester.

**How it showed.** If the first address of a name dropped packets, as with a broken IPv6 route, no process or command reached that host.

**Cause.** Every caller tried the addresses one after another, under one timeout that the first used up. A listener bound only the first address, so the others would have refused.

**Fix.** `Connector` overlaps the connects, and a listener binds every local address. See [the decision](../decisions/lookups-and-connects.md).

**Cost.** Each new connection to such a host takes up to 100 ms longer. A process listens on more addresses than before.

**Tests.** `ConnectorTest.ReachesLastAddressAfterSilentAndRefusingOnes`, `ListenerBindsEveryLocalAddressAndRejectsOneInUse` and `SlowLookupTest.SessionAndCallUseSecondAddressIfFirstIsSilent`.
