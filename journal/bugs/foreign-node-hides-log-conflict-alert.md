# A node of another cluster hid a conflict of histories from the alert

**Who found it.** A model-labelled tester of [the metric for that conflict](log-conflict-alert-misses-second-history.md).

**How it showed.** With two histories and an empty etcd, main4 ran with the directory of an earlier cluster. Every monitor exported `cluster_histories_conflict 0`.

**Cause.** The comparison took the record with the highest version, which was the foreign one, and skipped every node of another cluster than that.

**Fix.** It compares the nodes of each cluster id among themselves.

**Cost.** None.

**Test.** `TwoHistoriesTest.ForeignNodeDoesNotHideThem`.
