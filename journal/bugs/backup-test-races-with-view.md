# A backup test's paused nodes learned a record that etcd then lost

**Who found it.** A model-labelled engineer, in one of three runs on a busy machine.

**How it showed.** `test_backup_replaces_the_log_of_a_history_with_the_same_epochs` timed out, because the monitors stopped with `etcd went backwards`.

**Cause.** The test was wrong. It paused `dr` and later rolled etcd back, but a paused node reads the newer record from its socket when it resumes. The monitors then rightly refuse to act.

**Fix.** The test kills `dr` before etcd starts again. It now also asserts that both histories end in the same epoch, which it only assumed before.
