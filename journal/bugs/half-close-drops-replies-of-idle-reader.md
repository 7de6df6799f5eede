# After a half-close, an idle reader lost its last replies

**Who found it.** A model-labelled tester of the client fixes.

**How it showed.** A client sent 30 reads and `QUIT`, shut down its output, and read nothing for minutes. Then some of its replies were gone.

**Cause.** Once both directions had ended, the node closed the socket, although the kernel still held replies that the client's window did
not admit. The kernel abandons a closed socket after some minutes.

**Fix.** The node ends its output only when the kernel has sent everything. It waits for that with `EPOLLOUT` and a `TCP_NOTSENT_LOWAT` of 1.

**Rejected.** Keeping the socket after both directions have ended: epoll then reports `EPOLLHUP` without pause.

**Cost.** Such a client occupies a connection until it reads or closes.

**Tests.** `test_close_timeout_applies_only_after_the_last_reply`.
