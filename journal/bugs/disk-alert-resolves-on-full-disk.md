# `SitelogDiskNearlyFull` resolved when a node restarted on a full disk

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** The node waited for space with 0 bytes free, and the alert resolved.

**Cause.** No HTTP server ran during that wait, and the routes of an unopened node had no disk metrics. One failed scrape also restarted the alert's 2 minutes.

**Fix.** The waiting node serves those routes, which now include the disk metrics. The alert uses the last sample of 2 minutes.

**Cost.** The alert outlasts a stopped node by 2 minutes. During the wait `node_store_corrupt` is 0, because the store has not been read.

**Tests.** `test_node_waits_for_space_to_open_its_store`, and the case with a restart in `alerts_test.yml`.
