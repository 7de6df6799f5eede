# A primary that hears no standby for 0.3 s can block the next failover

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** `main1` heard no standby for 0.3 s, and was lost with `main2` and `dr1` before it froze. `main3`,
`main4` and `dr2` had every write and had not rebooted, but confirmed none in the 35 s observed. The script's default
trigger depends on the link emulator's one-way cut. Its option `--pause` does not, and also showed the bug over real
TCP.

**Cause, inferred.** The primary's log proves that it removed every silent standby from `successors`
(`src/consensus/replica/view_policy.cpp`), although the rest could not commit. The guard counts only successors
(`src/consensus/quorum/view_quorum.cpp`), so the three lost nodes became a commit set without a reporter. The tester
proposes to keep the successors while the responsive voters cannot meet the rule.

**Where else to look.** The window should be unbounded while etcd is unreachable, because the primary cannot freeze
then. Under `ANY 1 OF standbys` or an active `site_loss_rule`, one dead standby beside the primary should suffice.

**Test.** [Its script](../../tests/reproductions/failover/view-without-successors-blocks-failover.py), which
`test_open_bug` runs as an expected failure.
