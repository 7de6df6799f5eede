# A closing connection lost replies that its client was reading

**Who found it.** A model-labelled tester of the clients.

**How it showed.** A pipeline of 25 MB of replies and a `QUIT`, read at 1 MB/s, was cut off after 11 s.

**Cause.** A closing connection got one deadline of 10 s, which progress never extended. A half-close and a demotion take the same
path.

**Fix.** At the deadline, the node extends it if the client's kernel has acknowledged more output since the last one. The deadline
for authentication is never extended.

**Rejected.** Counting the node's own writes as progress kept an idle connection for 30 s, because the kernel's buffer grew.

**Cost.** A connection that reads nothing is closed after up to 20 s instead of 10 s.

A [later fix](quit-drops-replies-of-slow-reader.md) replaced this rule.

**Tests.** `test_closing_connection.py`.
