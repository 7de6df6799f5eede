# A silent link for large requests was given up too late for a resend

**Who found it.** A model-labelled tester of the clients, on release 0.4.0.

**How it showed.** The network dropped one TCP connection of a gateway. A transfer of 100 KB waited 30 s and got
`UNKNOWN` on a healthy cluster.

**Cause.** That link's silence timeout was 30 s, which equals the default `hold_timeout`.

**Fix.** It is half of `hold_timeout`, and at least 15 s. `TCP_USER_TIMEOUT` would be faster, but also ends a connection
whose slow peer keeps its window closed. See the decision on [verdicts](../decisions/typed-verdicts.md).

**Test.** `SilentBulkLinkIsClosedInTimeForAResend`.

**Cost.** A node whose threads for large requests get no CPU for 15 s loses its links.
