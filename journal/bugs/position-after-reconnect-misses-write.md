# A READONLY client's first POSITION missed its confirmed write

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A client confirmed a `SET`, reconnected, and sent `READONLY` and `POSITION`. `AFTER` that position
showed the old value in 87 of 120 rounds.

**Cause.** The gateway sent that `POSITION` to a standby, like any read after `READONLY`.

**Fix.** It always goes to the primary. See the decision on [positions](../decisions/connection-positions.md).

**Test.** `FirstPositionComesFromThePrimaryDespiteReadOnly`.

**Cost.** That `POSITION` waits during a failover.
