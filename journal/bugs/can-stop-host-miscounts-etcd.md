# `can-stop --host` counted the file's endpoints instead of etcd's members

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** With a fourth, unstarted member, the command approved a stop that left 2 of 4. No failover followed.

**Cause.** etcd's list of members was never read.

**Fix.** The check of etcd reads that list. A voting member beyond the endpoints counts as unusable, and `doctor` warns of it.

**Test.** `test_can_stop_counts_a_member_of_etcd_that_the_file_lacks`.

**Cost.** A running member that the file lacks counts as down.
