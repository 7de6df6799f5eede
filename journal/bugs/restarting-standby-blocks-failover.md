# A standby in a restart loop blocked the failover of a silent primary

**Who found it.** A model-labelled tester of the core.

**How it showed.** The primary went silent while a remote standby restarted every 3 s. No recovery started in the 40 s observed.

**Cause.** A standby measured the primary's silence from its own start. The detector took that for a contact, so it always saw a commit set that might still acknowledge.

**Fix.** A process that has had no keepalive or heartbeat from the primary reports an unlimited silence.

**Why it is safe.** It changes only when a recovery starts, and the monitor itself must still have missed the primary for `failure_timeout`.

**Rejected.** The monitor first carried a node's last contact over to its next process, to spare a primary that only the monitor cannot reach. The simulator showed that such a
primary is already replaced while the standby that it needs is down, so that code bought nothing.

**Left as it is.** A restart also starts `site_loss_timeout` again. The earlier process may have heard the site after its last status, and that timeout guards the rule.

**Cost.** None measured.

**Test.** `FailoverProgressTest.RestartingStandbyDoesNotCountAsHearingASilentPrimary`.
