# One hung disk made `verify` fail for every node

**Found by** a model-labelled tester of the operator's tools, as a lead.

**Symptom.** With a hung disk on `main4`, the five healthy nodes were "not verified: the hold expired before the digest was requested".

**Cause.** A hold waits for the batch that the node is applying. The command waited 10 s for that node, and the other holds end after 2 s.

**Fix.** If the holds take more than 1 s, the command lets them expire and holds the remaining nodes again, with a timeout of 1 s. That timeout in the first attempt would fail a node for one slow batch.

**Cost.** 3 s in that case.

**Test.** `test_verify_compares_the_other_nodes_while_one_disk_hangs`.
