# Open: two rebuilding nodes of one site wait for each other

**Who found it.** The simulator, at seed 804956 (1 of 5,000).

**How it shows.** Both nodes of a third site needed a checkpoint. `node4` copied one from `node2`, and `node5` copied it from `node4`. All three lost power. Afterwards each of the two named the other
as its source, and both still lacked the same 8,001 bytes 30 s after the last fault. The other sites went on confirming writes. Writes would stay stopped if the rule needed that site.

**Cause.** Inferred from the code, not confirmed. `SourceSelector::choose_relay` alternates between relays that gain nothing. `HolderSet::choose_new_source` leaves a forwarding source only after it has
been unassigned for 10 s, and each change of the relay restarts that count. Neither node takes the other's checkpoint as lost, because both are forwarding.

**Why it is open.** No fix was tried. Whether 0.2.0 has the bug, and whether the wait ends after more than 30 s, was not checked.

**Test.** `simulator_seed_804956` is skipped while it shows this failure. Other changes can alter what a seed does, so a fix needs a directed scenario.
