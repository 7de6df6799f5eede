# An unreadable block around the primary's commit LSN stalls commits

Fixed in 0.4.0.

- **Found by** the simulator, in seed 1000000000701 of commit c38fbaee. The seed has archives, but they have no part in the stall.
- **Shows.** One unreadable block of the primary holds a committed frame (LSN 60939) and the first uncommitted one (LSN 61571), which no standby has. The primary keeps its role and logs
  `cannot read offset=61571`, and no write succeeded for 30 s. Nothing was lost.
- **Cause.** A primary restarts for damage at or beyond its commit LSN, but `LogRepairer::find_damaged_lsn` looked only at each segment's first damaged frame. A repair normally moves that LSN forward.
  An unreadable block is only replaced whole, so its repair also needed the uncommitted frame, and the LSN stayed below the commit LSN.
- **Fix.** After a failed repair, `find_damaged_lsn` considers every damaged frame of the segment, as `find_missing_lsn` already did.
- **Remaining delay.** A segment whose repair is already blocked is verified again only after every tenth failed attempt. Further damage in that segment therefore causes the restart 10 s or more later.
- **Test.** `FaultyRangeTest.PrimaryRestartsForAnUnreadableBlockAroundItsCommitLsn`, which stalls with the mutation `hide_later_damage`. The original seed passes with the fix alone.
