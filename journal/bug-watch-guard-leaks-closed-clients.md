# The WATCH guard kept a record of every closed client

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** Each job of a worker watched a key on a `duplicate()` and closed it. The heap grew by 690 bytes a job, and `watch()` took 5 ms after 5,000 jobs.

**Cause.** Each `WATCH` copied the context's records, and a close ended none.

**Fix.** The copy omits closed clients.

**Failed attempt.** A callback that read the client's state leaked 16 kB a job: each client's socket retained a context, and through it the previous client.
The guard now holds a `WeakRef`.

**Cost.** None.

**Test.** `test_watch_guard_retains_no_closed_client`.
