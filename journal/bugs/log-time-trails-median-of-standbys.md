# Log time trailed the median of the standbys' clocks by a minute

- **Found by** a model-labelled tester of the ledger.
- **Showed** with the primary and two of five standbys a minute behind: a transfer was booked 5 s after its deadline.
- **Cause.** The lower bound took the slower middle one of all clocks, and the manual promised the median of the standbys'.
- **Fix.** A majority of all standbys now raises log time. See [the decision](../decisions/log-time-median.md).
- **Cost.** If exactly half of the clocks are ahead, and the primary's is not among them, log time now follows them. The primary cannot tell that from the case above.
- **Tests.** `FirstFrameFollowsTheMedianInEveryOrderOfReports`, `test_log_time_follows_the_median_of_the_standbys`.
