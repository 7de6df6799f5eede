# A full file system under `state` was unnoticed until the next epoch

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** dr2's `log/` and `store/` were volumes with room, and its data directory was full. `status`, `doctor` and `can-stop dr1` saw nothing. With dr1 stopped, a switchover or a crash of the primary stopped writes, because dr2 could not save the fence.

**Cause.** [An earlier fix](log_volume_breaks_rebuild.md) moved the measurement from the data directory to the two volumes.

**Fix.** The node and `doctor` measure all three. The data directory needs only room for a new `state`, so `min_free_bytes` itself would have stopped nodes with a small root file system.

**Cost.** Such a node stops acknowledging at once, instead of at the next epoch.

**Test.** `test_node_is_full_if_only_the_file_system_of_its_state_is`.
