# A wrong `peer_address` was accepted while its node was paused

**Who found it.** A model-labelled tester of the fixes to promotions.

**How it showed.** dr2 was down, and dr1 paused for 3 s. `member set dr1 --update-addresses` stored a wrong address with a warning, and writes never resumed.

**Cause.** The command only warned of a node that did not answer at its new address. The monitor compares commit sets by name, so it assumed that dr1 would return.

**Fix.** The command refuses unless every old commit set, with the reachable nodes and without the unverified one, is a new commit set.

**Rejected.** Waiting for `failure_timeout`: a longer pause or a restart would have the same effect.

**Cost.** A node on which writes could depend must run at its new address before the record gets it.

**Test.** `test_addresses_are_updated_only_to_those_of_the_node`. It used to expect that such a move is accepted with all of `dr` down; it now expects that with a spare.
