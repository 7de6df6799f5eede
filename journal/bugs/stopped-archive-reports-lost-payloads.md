# After `archive stop`, `status` said that nothing held the trimmed payloads

**Who found it.** A model-labelled tester of this round's fixes. The first part of [site-loss-report-ignores-archive](site-loss-report-ignores-archive.md) had caused it.

**How it showed.** `Site loss: AT RISK` stayed, while both locations were intact.

**Cause.** A location counts only with a report that it works, and a stopped archive made none.

**Fix.** The primary reports whether any node reads the location's id, also while archiving is stopped.

**Test.** `test_reports_notice_the_loss_of_trimmed_log`.

**Cost.** A primary of release 0.4.0 makes no such report, so the alarm lasts until it is upgraded.
