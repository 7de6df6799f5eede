# A test's removal of an archive raced with the uploader

**Who found it.** A run of the cluster tests of 0.4.0 at a load average of 250. It was the only failure in 959 tests.

**How it showed.** `test_operator_changes_the_rule_stops_and_starts` failed in `rmtree` with `Directory not empty`.

**Cause.** The test was wrong: a node stored an object while the directory was being removed.

**Fix.** `remove_directory_in_use` renames the directory first. No assertion changed.
