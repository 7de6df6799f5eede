# Retiring a whole site makes the file invalid

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** The operator set a rule without `dr`, removed both of its nodes, and deleted them from the file, as
"Retiring members" says. A restarted standby and `status` then exited with "the members cannot satisfy the rule",
although the file's rule has no effect after `init`.

**Cause, inferred.** `check_rules` (`src/config/validation.cpp`) checks the file's rule, or the default one, at every
load.

**Where else to look.** `preferred_site` after that site is retired, and a file's rule that names a removed node.

**Test.** [Its script](../../tests/reproductions/operations/retired-site-makes-file-invalid.py), which `test_open_bug`
runs as an expected failure.
