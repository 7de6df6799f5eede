# `verify` never ended while one archive directory hung

**Who found it.** A model-labelled tester of this round's fixes. The fix of [verify-passes-without-archived-payloads](verify-passes-without-archived-payloads.md) had caused it.

**How it showed.** With the mount of `main` hung, `verify --timeout 10s` printed nothing for 45 s, although `dr` had every object.

**Cause.** The locations were searched in turn, and the timeout waited for the blocked system call.

**Fix.** Each location is scanned on a detached thread. The search ends once the log is found, or at the timeout.

**Test.** `test_reports_notice_the_loss_of_trimmed_log`.

**Cost.** Both locations get the requests. A hung one adds 3 s.
