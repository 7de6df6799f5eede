# An unopened node waited for ever if every member had moved

- **Found by** a test of a lead from reading the code.
- **Showed.** While dr1 was down, the only other member moved to a new address. dr1 returned with a corrupt store, dialled the old address and refused the new one, so it never reset and writes stayed stopped.
- **Cause.** An unopened node does not register, and learned newer members only from a member that it reached.
- **Fix.** After 2 s without a report from an open member, it sends the monitors a `RecordQuery`, and adopts the members of a newer record in memory.
  A first version took only a later epoch, and failed 2 of 5 runs: the address had changed within the epoch, and the next epoch needed this node.
- **Cost.** Each monitor sends such a node its record every 2 s.
- **Test.** `test_unopened_node_reaches_the_only_member_although_it_has_moved`.
