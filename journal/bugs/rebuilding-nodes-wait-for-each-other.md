# Two rebuilding nodes of one site waited for each other

**Who found it.** The simulator, at seed 804956 (1 of 5,000).

**How it showed.** Both nodes of a third site needed a checkpoint. `node4` copied one from `node2`, and `node5` copied it from `node4`. All three lost power. Afterwards each of the two named the other
as its source, and both still lacked the same 8,001 bytes 30 s after the last fault. The other sites went on confirming writes.

**Cause.** `SourceSelector::choose_relay` alternates every 10 s between relays that gain nothing. `HolderSet::choose_new_source` leaves a forwarding source only after it has
been unassigned for more than 10 s, and each of its turns as the relay restarted that count.

**Fix.** A turn as the relay restarts the count only if the source delivers store bytes.

**Failed attempt.** A timeout of 1 s for a former relay passed the seed. But the timeout also grows with the bytes already copied, so a large copy would still have waited for ever.

**Cost.** None known. Three nodes [still waited for over 30 s](rebuilding-site-waits-for-every-relay.md).

**Tests.** `AlternatingRelayTest`, `simulator_seed_804956`, and the directed scenario `NodesThatTakeTurnsAsTheRelayFinish`.
