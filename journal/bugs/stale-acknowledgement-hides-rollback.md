# A commit on the acknowledgement of an ended process hid a rollback

**Found by** a fixer of the [monitors' observation](rollback-during-monitor-outage-loses-writes.md), by reading. It was shown in the simulator, and not run on real processes.

**Symptom.** `dr1` acknowledged log that the local standbys lacked, and restarted on a disk from before that. `main`, cut off from `dr1` and the monitors, then committed that log and crashed. `dr1` was promoted without it.

**Cause.** The monitors had heard `dr1` until it stopped, but compared its log only with the commit LSN. The primary keeps an acknowledgement until the next process sends one, so it can commit later than the observation.

**Fix.** A monitor's observation does not count for a node that has less log than it had flushed in that epoch, by its own last status or by the primary's.

**Cost.** A failover that needs such a node waits for another holder, even if that log was never committed. Only a disk that lost flushed data causes that.

**Tests.** `CommitOnTheAcknowledgementOfARolledBackProcessLosesNoWrite` and `CommitOnAnAcknowledgementThatOnlyThePrimaryReportedLosesNoWrite`; the mutations `ignore_flushed_log` and `ignore_acknowledged_log`.
