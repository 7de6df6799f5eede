# A primary that only its local standbys heard was not replaced

**Who found it.** A model-labelled tester of the failover.

**How it showed.** `main1` lost its links to the monitors and to `dr`, and `dr2` went silent. `main2` to `main4` and `dr1` were a recovery quorum and a commit set, but no write
was confirmed for the 45 s observed.

**Cause.** The detector counted the silent `dr2` as possibly acknowledging, and with the local standbys that met the rule. The primary's freeze showed that it could not commit,
but counted only if no standby heard the primary. The check for a live primary that cannot commit required the monitor to reach it.

**Fix.** That check also applies to an unreachable primary whose freeze a majority of its witnesses report. As for a reachable one, another node must be able to meet the rule, or
`site_loss_rule` once that applies. So the same fix ends the wait of a hidden primary after the loss of `dr`.

**Why it is safe.** It changes only when a recovery starts. The fence, the quorum and the choice of the log are as before, and the oracle checks them at every activation.

**Rejected.** Treating every frozen, unreachable primary as failed would move it, and interrupt its reads, when no node could commit either.

**Cost.** A primary that no monitor has reached for `failure_timeout` is replaced about 3 s after it also loses `dr`.

**Tests.** `FailoverProgressTest.PrimaryThatOnlyLocalStandbysHearIsReplacedBesideASilentVoter`, `HiddenFrozenPrimaryIsReplacedAfterSiteLoss`, and the control
`HiddenFrozenPrimaryStaysIfNoNodeCouldCommit`.
