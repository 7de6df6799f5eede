# `member remove` accepted the only remote holder while its disk was stalled

**Who found it.** A model-labelled tester of the operator's commands.

**How it showed.** dr2 was down, and dr1's disk stalled. dr1 was removed, and the later loss of `main` lost 200 confirmed transfers.

**Cause.** A node with a stalled disk sends no fence report, so the guard did not see it.

**Fix and cost.** The same as for [a crashed holder](remove-unreachable-remote-holder.md): a member without a report, for whatever reason, counts as a holder.

**Test.** `OperationTest.OnlyRemoteHolderWithAStalledDiskIsNotRemoved`.
