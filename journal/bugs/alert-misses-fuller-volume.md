# `SitelogDiskNearlyFull` missed one of two volumes

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** `store/` had 6% of its volume left, and the alert stayed silent, because the small, empty volume of `log/` had fewer free bytes.

**Cause.** The metrics described only the volume with fewer free bytes, but the alert tests a share and a trend.

**Fix.** Both metrics have a series for each directory. Choosing the volume by its share instead would have hidden the other one's trend.

**Cost.** The metrics have a new label, `directory`, and a single disk raises the alert twice.

**Test.** `test_disk_metrics_cover_both_directories`.
