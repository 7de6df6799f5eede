# `AFTER` and `LOG.READ` on a `replayed` standby missed a confirmed write

- **Found by** a model-labelled tester of the commit rule and failover.
- **Showed** in 61 to 88 of 100 reads, with no fault: the previous balance, or an empty page.
- **Cause.** A standby learns of a commit after the client does. `Reader::await_replayed_write` covers that interval, but skipped reads with
  `AFTER`, and `LOG.READ` never called it.
- **Fix.** Every read calls it. A `LOG.READ` page that reached its `COUNT` or size does not wait, so a consumer that is behind proceeds while commits stall.
- **Cost.** On such a standby, these reads wait up to a round trip under load, and get `REDIRECT` while an acknowledged write has no outcome.
- **Tests.** `EveryKindOfReadWaitsForAReplayedWrite`, and the simulator's mutations `read_before_replayed_write` and
  `end_log_page_before_replayed_write`.
