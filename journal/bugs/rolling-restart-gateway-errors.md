# Clients of a gateway got errors when the primary restarted

**Status.** The write is fixed. The scan is open.

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** After SIGTERM to the primary, a pipeline of `INCR`, `DEL` of an absent key and `INCR` got `UNKNOWN`,
and a scan got `ERR cursor ... has expired`.

**Cause.** A write that changed nothing has no record whose fate the gateway could ask for. A cursor names a snapshot in
the memory of the process that served its first page.

**Fix.** The old primary sends the reply of such a write, and the gateway gives it the fate of the client's next logged
write. The scan stays open: the log has no earlier values, so no other process can rebuild the snapshot. Delaying the
exit cannot bound a scan that its client keeps alive, and a copy of the snapshot on a second node ends at that node's
turn in the rolling restart. See the decision on [resends](../decisions/invisible-resends.md).

**Test.** `NoWriteGetsUnknownInASwitchover`. For the scan, `test_scan_outlasts_a_restart_of_its_node`, which is expected
to fail.

**Cost.** Both the gateway and the node must have this release.
