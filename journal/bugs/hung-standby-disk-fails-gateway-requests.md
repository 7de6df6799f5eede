# A standby's hung disk stopped a gateway connection for 30 s

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A `TRANSFER.GET` waited 30 s on that standby and got `TRYAGAIN`, and the transfer behind it got
`NOQUORUM`.

**Cause.** The standby answered pings, and the gateway's only limit for a request was `hold_timeout`.

**Fix.** After 2 s without a reply, the gateway closes its links to that standby and sends the read to the primary. See
the decision on [verdicts](../decisions/typed-verdicts.md).

**Test.** `ReadsLeaveAStandbyThatAnswersOnlyPings`.

**Cost.** A read that needs more than 2 s on a healthy standby is repeated on the primary.
