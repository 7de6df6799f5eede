# A different `max_replay_bytes` is reported as a disagreement

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** One node had another `storage.max_replay_bytes`, which the manual allows. `status` warned that the
files disagree, and the condition of `SitelogSettingsDiffer` held.

**Cause, inferred.** `kHostKeys` (`src/config/settings.cpp`) lacks that key.

**Where else to look.** The other keys of the manual's list are there.

**Test.** [Its script](../../tests/reproductions/operations/max-replay-bytes-false-difference.py), which `test_open_bug`
runs as an expected failure.
