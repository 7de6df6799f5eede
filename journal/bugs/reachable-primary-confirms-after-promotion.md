# A primary that the command had reached resumed after a forced promotion

**Who found it.** A model-labelled tester of the fixes to promotions.

**How it showed.** The old primary's only remote standby was paused for 4 s, so it did not commit while `promote` ran. Afterwards it confirmed a transfer, which was lost.

**Cause.** [The first fix](deposed-primary-confirms-after-forced-promotion.md) allowed the promotion beside a primary whose commit set seemed gone. A paused standby seems gone too.

**Fix.** Once the monitor has approved a dry run, the command tells such a primary to resign. It restarts, and a restarted process never resumes an epoch. If it has resumed committing, or does not answer, the command fails.

**Rejected.** Sending it the new record after the activation leaves a window. Refusing beside any reachable primary blocks the promotion after a site is only cut off.

**Cost.** One administrative call. If the promotion then fails, the old primary needs a monitor to serve again.

**Test.** `test_stalled_primary_that_only_the_command_reaches_never_resumes`.
