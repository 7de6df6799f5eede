# `LOG.POSITION` fails after old payloads are lost

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** `dr` was destroyed and returned, and `main` was destroyed before `dr` had the old payloads.
`LOG.POSITION` then got `TRYAGAIN` for a time between two later writes, whose log every node had.

**Cause, inferred.** `find_position_at_time` bisects from LSN 0, and gives up when a probe lies in a missing range. The
LSN in the error, which is half of the log's end, confirms that.

**Where else to look.** Any incomplete node fails in this way during its copy. So should a probe that meets a damaged
frame or an unreachable archive.

**Test.** [Its script](../../tests/reproductions/storage/log-position-fails-after-payload-loss.py), which
`test_open_bug` runs as an expected failure.
