# Long read pipelines deadlock a gateway's connections

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** 80 clients each sent 60,000 `ACCOUNT.GET`s before they read a reply, as redis-py's pipeline does. Over
70 of them made no progress and got no error in the 45 s observed. On the primary, all finished within 27 s.

**Cause, inferred.** While memory is short, `Session::is_throttled` (`src/gateway/session.cpp`) stops reading any
connection that has a request, but `can_start_read` reads ahead only above a fixed 4 MiB. A session between the two
limits neither reads input nor sends a read, and its client is still sending. A node uses one limit for both.

**Where else to look.** Nothing wakes such a session when memory is free again. So one pipeline also stayed blocked
after a short backlog of large writes had ended.

**Test.** [Its script](../../tests/reproductions/gateway/read-pipelines-deadlock-gateway.py), which `test_open_bug` runs
as an expected failure.
