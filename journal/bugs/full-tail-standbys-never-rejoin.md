# Standbys with tails full of uncommitted rows never became voters again

**Who found it.** A model-labelled tester of the core, on 0.4.0.

**How it showed.** After a cut and a short outage of the monitors, every process ran and writes stayed stopped.

**Cause.** The wait of [the monitors' case](full-tail-blocks-site-loss-rule.md), in the primary's `ProgressTable`, which compared the replayed LSN with the end of the log.

**Fix.** A `replayed` standby that is beyond the commit LSN, and has received more, is stalled only if it says so itself. A standby of 0.4.0 does say so, and so behaves as before.

**Test.** `FullTailTest.StandbysBecomeVotersAgain`.
