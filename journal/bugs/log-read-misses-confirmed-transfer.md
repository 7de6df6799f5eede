# A deposed primary told a gateway's consumer that the log had ended

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A gateway was cut off together with the primary. Its plain `LOG.READ` returned an empty page after
another gateway had confirmed a transfer.

**Cause.** `LOG.READ` never waited for a read barrier.

**Fix.** For a gateway's plain `LOG.READ`, only a primary that has completed a barrier returns a page that is not full.
See the decision on [positions](../decisions/connection-positions.md).

**Test.** `OnlyTheEndOfTheLogNeedsABarrier`.

**Cost.** A consumer at the end of the log waits one round trip to the standbys for each page, and waits while the rule
cannot be met. `READONLY` avoids both.
