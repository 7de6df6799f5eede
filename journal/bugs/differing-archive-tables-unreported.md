# A file without the `[[archive]]` tables was reported nowhere

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** The node trimmed like the others, and as the primary it refused 20 of 20 reads of old transfers.

**Cause.** The settings that processes report summarized the `[[monitor]]` and `[[user]]` tables, but not `[[archive]]`.

**Fix.** The setting `archive` has each table's site and URL. Processes of release 0.4.0 do not send it, and are left out of its comparison.

**Test.** `ArchiveReportTest.DifferingTablesAreReportedUnlessTheReleaseOmitsThem`.

**Cost.** The URLs are in each heartbeat to a monitor.
