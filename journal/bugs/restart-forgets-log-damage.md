# A restart forgot the damage that a node had found in its log

**Who found it.** A model-labelled tester of the operator's tools.

**How it showed.** `dr2` reported `LOG DAMAGED` while it was cut off, and restarted. It then repaired nothing, `status` counted its copy, and `member remove dr1` succeeded.
After the loss of `main`, confirmed transfers were unreadable.

**Cause.** `LogRepairer` kept the damage in memory only, while the scrubber saved that it had passed it.

**Fix.** Each reported segment gets an empty marker file, before it is verified and shown. At a start, marked segments count as damaged until they are verified again,
from the segment's start, because a rebuild may have replaced the log. A failed save is repeated every second, and delays no repair.

**Elsewhere.** A report could wait up to 60 s behind a fetch, so it is saved before its verification. A node published its log health only at its first tick, so its first status
could omit this damage and a saved `store-corrupt`; it now does so before its event loop runs. The store's corruption and read errors, and the damage that a rebuild copies, were already saved. The count of failed
repairs still starts again at 0, which only makes the guards stricter.

**Rejected.** One file with a list: it needs a free block, and can be damaged itself. A new scrub at every start: it takes days.

**Cost.** One directory sync for each change of the reported segments. A node that crashes within a tick of a failed read still forgets that report. So did [one without a free inode](damage-report-is-forgotten-without-inodes.md).

**Tests.** `DamagedLogTest.DamageThatWasFoundBeforeARestartIsRepaired`, and four in `LogRepairTest`, from `DamageIsKnownAfterEachRestartUntilItIsRepaired` on.
