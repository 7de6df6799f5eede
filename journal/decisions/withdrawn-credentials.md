# Withdrawn credentials at a gateway

**Problem.** A gateway checked a [key](../bugs/gateway-keeps-links-of-revoked-key.md) or a [password](../bugs/withdrawn-password-keeps-admin-commands.md) when a connection opened, and never again. A node restarts to read a new password, which closes its connections. A gateway does not.

**Invariant.** A link stays open only while the revocation list does not name its certificate. A session parses commands only while the primary accepts its password for its role.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who reloads the list? | The gateway's main thread, which already does so for each handshake | Each I/O thread: a hung disk would stop payments |
| How does an idle session end? | It gets `NOAUTH` after its outstanding replies, and closes. A client reads that as the reply to its next command, which has not run | A plain close: the client could not tell it from a crash, and would treat its next write as unknown |
| A lowered role | The session closes | Changing its role in place: commands that `MULTI` has queued were checked against the old role |
| A raised role | The session stays | Closing it protects nothing |
| An expired certificate | Established links stay, as between nodes | Closing them: a missed renewal would stop a running cluster at once |
