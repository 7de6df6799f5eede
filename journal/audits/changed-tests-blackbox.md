# Changed black-box tests for the new recovery

Model-labelled. Each change follows from the manual of 0.4.0.

| Old test | Why it changed | Replacement |
|---|---|---|
| `Rule.has_recovery_quorum` excused a failover if the failed nodes were a commit set | The guard covers every takeover set of the tested rules | `hold_node_failures` demands writes whenever the survivors meet the rule, or `site_loss_rule`. Stricter |
| `alternate_remote_standbys_without_monitors` demanded writes without a monitor after three standbys of one site failed at once | With `site_loss_rule` they are a takeover set, and that wait is documented | In that case only, it starts the monitors or etcd and then demands writes |
| A power loss was `cluster kill` and the loss of unsynced writes | That keeps the boot page, which no real power loss does | `cluster power-loss`; on separate machines the host deletes the page |
| `rebuild_etcd_record` demanded `store rebuild` after a power loss | It now stops for an acknowledgement | It attests first, only if a node lost power. `rebuild_etcd_record_after_reboot` demands the refusal |
| `rejoin` demanded voters | Promise 5 covers successors | It demands successors. Stricter |
| `flip_log_bit` chose among the nonzero bytes | The pattern after the frames is not zero, and would absorb the flips near the end | It chooses among the frames and their last block |
| The workload's random draws | It now has conditional writes and deadlines | The same seeds, rates and weights, plus one action |
| The mutation `expire_payload` took the first committed transfer that was read | It had no effect on a batch, or on a read without a `POSITION`, so the test could fail by chance | It takes a read of one leg that has a `POSITION` |
