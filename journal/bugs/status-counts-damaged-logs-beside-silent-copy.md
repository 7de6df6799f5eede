# `status` denied a risk while a silent node had the only intact copy

**Found by** a model-labelled tester of the fixes, as a lead.

**Symptom.** `dr1` was down with an intact disk, and one frame was damaged on every other node. `status` said that a site loss "loses no confirmed write".

**Cause.** `find_held_lsn` disregards damage that no reachable member can repair, because no site loss adds to it. That is wrong if an unreachable member has the frame.

**Fix.** While a member is unreachable, no damaged log counts as a copy.

**Cost.** `AT RISK` also shows if the unreachable member has the same damage.

**Test.** `ReportTest.UnreachableMemberMayHaveTheOnlyIntactLog`.
