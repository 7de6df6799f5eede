# A node rewrites a directory of 0.3.0 before it has joined

**Status.** Open. The script was not run again on 0.5.0, because no binary of 0.3.0 was at hand. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** A node of a running 0.3.0 cluster crashed after 0.4.0 was installed, so 0.4.0 started, and its peers
refused it. Release 0.3.0 then exited with `state has format_version=2, expected 1`. The manual says that the file is
rewritten only when the node joins. No data was lost.

**Cause, inferred.** A directory of 0.3.0 has no boot page, so the constructor of `LocalState` requests a save at once.

**Where else to look.** If both `dr` nodes restart in that period, the default rule cannot be met until the upgrade is
completed.

**Test.** [Its script](../../tests/reproductions/operations/new-release-rewrites-state-before-joining.py), which
`test_open_bug` runs as an expected failure.
