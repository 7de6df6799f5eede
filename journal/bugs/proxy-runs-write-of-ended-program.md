# A proxy delivers the timed-out write of a program that has ended (partly open)

**Who found it.** A model-labelled tester of the tools.

**How it showed.** A TCP proxy held an `ACCOUNT.UPDATE` for 5 s. The program timed out and exited, its successor set the overdraft to 0,
and the held write then restored 1000. The first write's outcome was unknown, so the history is linearizable.

**Cause.** The ids for `CLIENT KILL` end with the process, and its reset ends at the proxy.

**Fix, in part.** The redis-py examples kill their closed connections in an `atexit` hook. The JavaScript examples count each connection's
requests without a reply. `disconnect()`, and the end of an ioredis client after `quit()`, kill the closed connections that have some.

**What remains.** A program that is killed, or cannot reach the node at its exit, and a JavaScript program that ends without `disconnect()`,
or does not await it before `process.exit()`. Neither that call nor an uncaught exception runs an asynchronous hook.
In Python, also [a forked worker and a daemon thread's unanswered write](exit-does-not-kill-held-write.md), and [a forkserver worker](exit-hook-lost-in-forkserver-worker.md).
A hook that covered the first two broke correct programs, and was removed.

**Why the node cannot fix it.** Take two executions. In one, program A sends its write and is killed, B writes, and the proxy delivers A's
write. In the other, A is alive and sends its write after B's. The node receives the same bytes at the same times, and must run A's write in the
second. B sees no difference either. So a fix needs more input: a deadline in each write, in the node's time, or an identity that A and B share.
The first is a new command. The second is the application's to supply, as stored connection ids, which the manual describes.

**Rejected.** Killing all of the user's connections at start: it closes those of other running programs.
A `beforeExit` hook: its I/O makes Node.js run the program's own `beforeExit` listeners a second time.

**Cost.** An exit after a closed connection opens one more connection to that node, and waits 2 s if the node is silent.
In JavaScript, only a connection with an unanswered request has that cost.

**Tests.** `test_write_of_an_exited_program_does_not_follow_its_successor`, `test_javascript_disconnect.py`, and `test_write_missed_by_the_exit_hook_does_not_follow_a_successor`,
which is expected to fail.
