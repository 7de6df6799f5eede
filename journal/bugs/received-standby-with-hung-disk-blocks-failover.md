# A `received` standby with a hung disk stayed a voter

**Found by** a model-labelled tester of the commit rule and failover.

**Symptom.** Under `ANY 1 OF remote`, `dr1` was a healthy voter 20 s after its disk hung, and then blocked the failover from `main1`.

**Cause.** The primary judged a standby only by the LSN at its own level, which advances until `window_bytes` are unflushed. A fence needs a flush.

**Fix.** A standby that reports a [disk fault](no-failover-after-dr-disks-hang.md) is unhealthy at every level, so it is removed from the voters.

**Cost.** If the rule needs that standby, writes are refused once its flush has stalled for 2 s. They used to continue until its window was full.

**Tests.** `VoterViewTest.ReceivedStandbyWithAHungDiskStopsBeingAVoter` and `HungRemoteDisksAtLevelReceivedStopWritesAndDoNotBlockAFailover`.
