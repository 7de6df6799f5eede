# Repeated copies of a large record delayed the next failover

**Who found it.** A model-labelled tester of the core.

**How it showed.** The record held 128 KiB of history, the link had 8 Mbit/s, and only the monitor in `dr` ran. A second failover took 16 s, and the monitor sent each `main` node over 10 MB.

**Cause.** The monitor sent the whole record for each status with an older version and after each read of etcd, about 14 times a second. The next claim waited behind those copies. Registrations, and the primary's record for a standby that has not acknowledged, repeated in the same way.

**Fix.** These three senders repeat the same version to the same process only after 100 ms for each full 4 KiB of the record, and at most 4 s. A new version, process or session is served at once. The failovers of the script take 1.3 to 1.5 s.

**Still open.** If one round of copies takes about as long as that interval, they still queue. At 2 Mbit/s the script's failovers take 4, 21 and 25 s, against 23 s before. Sending a version once for each session was not tried.

**Not changed.** A node still answers each message of an older epoch with its record. That ends when the first copy arrives.

**Cost.** A node that ignores a copy of a large record, such as one that is not registered yet, waits up to 4 s for the next. Records under 4 KiB are sent as before.

**Tests.** `LargeRecordTest`, and the mutation `repeat_large_record`, which covers the monitor's record only. `RepeatedCopiesDoNotDelayAFailoverOnAVerySlowLink` is expected to fail.

**Outcome in 0.4.0.** Fixed by [the decision](../decisions/saves-and-record-updates.md). A fence and an activation no longer carry the history, and the limiter is gone. On the link on which one copy takes 4.5 s, the test now demands a confirmed write within 1 s.
