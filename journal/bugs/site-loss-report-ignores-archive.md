# `status` ignored the archive when it judged the loss of a site

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** `dr` returned without its location. `status` and `doctor` said that a site's loss loses nothing, and after the loss of `main` 0 of 20 payloads were readable.

**Cause.** Only payloads that a node had yet to copy counted as missing. Trimmed ones counted as held by every node.

**Fix.** A node holds archived log only from its log's start on, and a location only up to its end and while it works. See [the decision](../decisions/reports-need-evidence.md).

**Test.** `ArchiveReportTest.TrimmedLogNeedsWorkingLocationsInTwoSites` and `TrimmedLogIsUnknownWithoutTheArchiveStatus`.

**Cost.** Once log is trimmed, the outage of one location raises `SitelogSiteLossUnprotected`.
