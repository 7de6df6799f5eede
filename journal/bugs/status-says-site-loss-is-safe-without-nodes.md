# `status` called a site's loss safe while no node answered

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** In epoch 1, with every node down, `dr` destroyed and the monitors restarted, `survives_site_loss` was true.

**Cause.** Without a primary, the confirmed LSN is a lower bound. It was 0, and was taken for an empty log.

**Fix.** The answer is "unknown" if that bound is 0, or if a member is unreachable and no monitor has a recovery quorum.

**Test.** `ReportTest.SiteLossIsUnknownWhileTheConfirmedLsnIs`.

**Cost.** None.
