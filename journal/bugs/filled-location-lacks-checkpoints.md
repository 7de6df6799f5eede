# A filled location could not restore any time before its fill

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester.

**How it showed.** In an archive that starts after LSN 0, a replaced location passed every check, and refused a restore that the other one made.

**Cause.** The fill copied only log objects.

**Fix.** The uploader [copies the first usable checkpoint](../decisions/archive-checkpoints.md) after the start and after each gap, unless its location restores that time already. Until then the status says `is being filled`.

**Test.** `CheckpointTest.FilledLocationGetsTheFirstCheckpointAfterEachGap`, and `test_filled_location_restores_a_time_before_its_fill`.

**Cost.** The sites take their first checkpoints after a gap at slightly different LSNs. So one of them usually copies the other's as well, once for each gap.
