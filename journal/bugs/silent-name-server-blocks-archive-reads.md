# A silent name server delays archived reads

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** A node restarted while lookups of one endpoint took 20 s and failed. A read that the other location
could serve took 39 s instead of about 2 s, and the node exited 19 s after SIGTERM.

**Cause, inferred.** Without earlier addresses, `resolve_address` waits for the lookup outside the request's timeout and
`cancel_requests`. The read waits twice, because a failure in `find_branch` gives the location no penalty.

**Where else to look.** A penalty ends after 30 s, so the wait should recur.

**Test.** [Its script](../../tests/reproductions/archive/silent-name-server-blocks-archive-reads.py), which
`test_open_bug` runs as an expected failure.
