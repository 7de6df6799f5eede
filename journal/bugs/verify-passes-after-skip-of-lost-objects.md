# After `archive skip` of lost objects, `verify` and `status` reported no loss

**Who found it.** A model-labelled tester of this round's fixes. Two of them had caused it together.

**How it showed.** Both locations lost objects whose log the nodes had trimmed. After `archive skip`, 100 of 100 old payloads were unreadable, but `verify` passed and `status` named no loss.

**Cause.** `PayloadCopies` left every gap out of the trimmed log, because nodes keep a gap's payloads. They do not keep those of a gap that replaces lost objects, and their digests leave those to the archive. So nothing checked them.

**Fix.** Such a gap counts as trimmed log that no location holds. `verify` fails for the part that no node has, unless `--allow-damaged-log` is passed. `status` names it under `Lost payloads`.
`survives_site_loss` stays true and departures stay possible, because [an alarm must be able to end](../decisions/reports-need-evidence.md).

**Test.** `ArchiveReportTest.SkippedObjectsAreReportedAsLost`, and `test_operator_can_skip_an_object_that_is_lost_everywhere` for `verify`.

**Cost.** `verify` needs the option until those payloads expire. It compares ranges of log, so it can also fail for a gap that had no payload.
