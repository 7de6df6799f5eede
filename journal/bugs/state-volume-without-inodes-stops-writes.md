# A data directory without free inodes was unnoticed until the next epoch

**Who found it.** A model-labelled tester of [the fix for a full data directory](full-state-volume-stops-writes-at-switchover.md).

**How it showed.** As that bug, but the file system had free bytes and no free inode.

**Cause.** The fix measured only bytes.

**Fix.** A node also counts as full if that file system has no inode left, or is read-only. It has no further cost.

**Test.** `test_node_is_full_if_only_the_file_system_of_its_state_is`.
