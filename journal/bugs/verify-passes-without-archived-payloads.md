# `verify` passed while the trimmed payloads existed nowhere

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** Both locations lost their old objects. `verify` counted 2,000 payloads on each node, and exited with 0.

**Cause.** Each node skips archived payloads, and nothing checked them in its place.

**Fix.** `verify` looks for the objects of the log that no node has, with the scanner that a restore uses. It fails if they are missing, or if it cannot tell. The first version also failed for trimmed log without an unexpired payload, as after a restore from a backup alone. So each node now reports its first archived payload, and the search starts there.

**Test.** `test_reports_notice_the_loss_of_trimmed_log`.

**Cost.** One request for each trimmed object, within `--timeout`. The operator's host must reach a location.
