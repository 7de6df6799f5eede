# A rebuild discarded its checkpoint while its source was delivering

**Status:** fixed in 0.4.0. Release 0.3.0 has the same timeout, but the bug was not reproduced there. No data was at risk.

Seed 3 of `SiteLossRuleTest.SiteThatReturnsEmptyIsLostUntilItHasCaughtUp` began to fail after an unrelated change of the schedule: the empty site needed 97 s to return, against a limit of 90. Its sources supply 26 KB/s each, and retain almost no log.

Only the checkpoint's source still had the next log segment. The request for it waited behind the requests for store files, for more than the 2 s of `kStallTimeout`. The receiver measured that silence for its own range alone.
So it cancelled the request in favor of a holder that had already refused, and the next request joined the end of the same queue. After 10 s of this, the rebuild reported that no member supplied its log, and started again from another source.

**Fix:** a request stays with a holder that is completing other requests, if the best other holder has failed too. The limit is then `kLinkStallTimeout`, as with a single holder.
`ReceiverTest.LastHolderHasNotFailedWhileItServesOtherRequests` fails without the fix. The simulated test is unchanged.

| | Seeds whose rebuild reported a failed source | Seed 3 returns after |
|---|---|---|
| Before, seeds 3 to 10 | 3, 8 and 9 | 97 s |
| After, seeds 0 to 3, 7 to 9, and 11 | None | 78 s |

The other seeds take 42 to 58 s. The scenario stays near its limit for two reasons: a rebuild tries each slow source for 6 s, and one source's rate is barely above the log's.
