# With two slow clocks of six, a new primary settled a reservation after its deadline

- **Found by** a model-labelled tester of the ledger.
- **Showed** as a settlement 2.9 s after its deadline, following a failover to a site whose two clocks were a minute behind.
- **Cause, fix and cost** are those of [the opposite direction](log-time-follows-two-wrong-clocks.md). A gateway delivers its held writes into exactly the first frame.
- **Test.** `FirstFrameFollowsTheMedianInEveryOrderOfReports` tries both directions.
