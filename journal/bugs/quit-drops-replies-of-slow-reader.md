# After QUIT, a very slow reader lost its replies

**Who found it.** A model-labelled tester of the clients.

**How it showed.** A client that read 4 kB/s after `QUIT` got 0.4 of 25 MB.

**Cause.** The node closed a connection whose host had acknowledged nothing for 10 s. A receiver reopens its window only after it has
read tens of kilobytes, so a slow reader looks like one that does not read.

**Fix.** The close timeout applies only once the client's host has acknowledged the last reply.

**Rejected.** A longer timeout only lowers the rate at which replies are lost.

**Cost.** A closing connection that never reads is kept, as an open one is. The limits on connections and on the memory of unsent
replies apply to both, and TCP ends the connection of a dead host.

**Tests.** `test_close_timeout_applies_only_after_the_last_reply`. It replaces a test that required the loss of an idle reader's replies.
