# Some normal exits of redis-py programs sent no CLIENT KILL

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A proxy held a `SET` of a `multiprocessing` worker, or of a daemon thread. The program ended normally, and the write undid its successor's.

**Cause.** The fix of [proxy-runs-write-of-ended-program](bug-proxy-runs-write-of-ended-program.md) was an `atexit` hook, which a forked worker
does not run. It also covered only closed connections.

**Fix.** The hook is a `multiprocessing` finalizer, which each process registers with its first connection. It also kills the connections on which a daemon thread awaits a reply.

**Not covered.** A daemon thread that is still sending, and a worker's thread that outlives the worker's function. They belong to that open bug.

**Cost.** Such an exit opens one more connection to the node, and waits 2 s if the node is silent.

**Test.** `test_write_of_an_exited_program_does_not_follow_its_successor`.
