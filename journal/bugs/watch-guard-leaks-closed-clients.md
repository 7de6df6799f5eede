# The WATCH guard kept a record of every closed client

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** Each job of a worker watched a key on a `duplicate()` and closed it. The heap grew by 690 bytes a job, and `watch()` took 5 ms after 5,000 jobs.

**Cause.** Each `WATCH` copied the context's records, and a close ended none.

**Fix.** The guard was removed, so [shared-client-loses-watch](shared-client-loses-watch.md) is open.

**Earlier attempts.** A callback that read the client's state leaked 16 kB a job: each client's socket retained a context, and through it the previous client.
A `WeakRef` ended the leak in the second guard.

**Test.** None: the code that kept the records is gone.
