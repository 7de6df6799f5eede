# The expected stall omitted the round trip of the next write

**Fixed.** `PredictionTest.PredictionsMatchTheOutcomeOfStoppingAStandby/40` found it, after a payload entry one byte shorter had changed the simulated schedule.

The spare was a rebuilt standby, 3.2 KiB behind on a link of 400 ms. `status` predicted a stall of 326 ms, and no write was confirmed for over 700 ms.
The estimate covered only the committed backlog. `CommitOutlook::estimate_stall` now adds the path's unloaded round trip for a standby that is behind. Readiness and the protocol use the same delays as before.

The test's other failure was its own: it gave the approval of a removal the 700 ms of can-stop's refusal, instead of 3 s. Both verdicts were right there.
Restoring the byte also made the test pass, but would only have hidden the case.
