# A host that powered off after its process had stopped blocked the failover

**Found by** a model-labelled tester of the [fix for cut-off monitors](rollback-during-monitor-outage-loses-writes.md). No release has it.

**Symptom.** Both data sites shut down in order: the hosts refused connections for 3 s, and then went silent. `dr` returned, and no write succeeded for 45 s.
The same followed the shutdown of the primary's host with a reboot of `dr1`, under `ANY 1 OF remote`.

**Cause.** A node counted as stopped only while it refused connections. The later silence cancelled the monitors' observation, although the primary's process had ended and its epoch could commit no more.

**Fix.** A monitor remembers that the process which it last heard has ended, until some process hears that node again. It uses that only for the epoch's primary; a standby can restart behind a cut and acknowledge.
Writes resume after 10.2 s and 0.2 s.

**Cost.** A firewall that first resets and then drops connections now [hides a rollback](rollback-behind-rejecting-firewall-loses-writes.md), as one that keeps resetting does.

**Tests.** `PowerOffAfterAnObservedShutdownDoesNotBlockAFailover` and `RejectionOfAPrimaryThatOthersHearLaterDoesNotHideARollback`; the mutations `forget_observed_stop` and `keep_refuted_stop`.
