# An unreadable block around the primary's commit LSN stalls commits

**Open.** The simulator found it in seed 1000000000701 of commit c38fbaee. A seed changes with the code, and no directed test exists yet.

The primary's disk cannot read one block. It holds a committed frame (LSN 60939) and the first uncommitted one (LSN 61571). No member supplies an intact copy of the first,
and every standby needs the second. The primary keeps its role and logs `cannot read offset=61571`, so no write succeeded for 30 s. The oracles reported no loss.

The likely cause, which is not confirmed: `CopyService::supervise_repairs` restarts a primary only for damage at or beyond its commit LSN, and the segment's damage is recorded at its first bad frame, which is committed.
The seed has archives, but the trace shows no part of them in the stall.
