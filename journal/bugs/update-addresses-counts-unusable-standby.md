# A wrong `peer_address` was accepted if the other remote standby ran but could not acknowledge

**Who found it.** A model-labelled tester of the fixes to reads and operations.

**How it showed.** `dr2` acknowledged at `replayed`, and its replay was paused. `dr1` paused for 3 s, and `member set dr1 --update-addresses` stored a wrong address. No write was confirmed in 35 s.

**Cause.** The command's check added every reachable node to each commit set, whether or not it could acknowledge.

**Fix.** [The monitor decides](update-addresses-of-paused-primary.md). It counts only ready nodes, which also excludes one with a disk fault, a log conflict or no path to the primary.

**Cost.** None beyond that fix.

**Test.** `test_wrong_address_is_refused_if_the_other_standby_cannot_acknowledge`.
