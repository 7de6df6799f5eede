# Open: an admitted standby that restarts before it stores its admission blocks a failover

**Who found it.** The simulator, at seeds 800205 and 803317 (2 of 5,000).

**How it shows.** The primary admits a restarted standby that no monitor has registered, and that standby restarts again without the admission on its disk. The primary's data is then destroyed or rolled back.
With every process running, no node can be promoted: "a confirmed write may exist only on nodes that are unreachable or suspect". The message names the standby, but gives no reason for it.
No write is lost by the wait. `status` offers a forced promotion.

**Cause.** `is_evidence` does not count a later process of an admitted standby unless it has stored the admission. Without that, it looks the same as a disk that was rolled back after it acknowledged writes.
The standby does not know of the admission, so it does not report itself as suspect, and the simulator's `is_rightly_blocked` does not excuse the wait.

**Why it is open.** The wait may be necessary, in which case the simulator's check and the message are wrong. That is not established, so the check is unchanged. No fix was tried.

**Tests.** `simulator_seed_800205` and `simulator_seed_803317` are skipped while they show this failure.
