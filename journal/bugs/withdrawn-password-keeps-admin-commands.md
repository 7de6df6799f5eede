# A gateway connection kept `CLIENT LIST` and `CLIENT KILL` after its password was withdrawn

- **Found by** a model-labelled tester of the gateway.
- **Showed** after a password change and a rolling restart: an old connection listed all clients, and closed one that used the new password.
- **Cause.** A session copied its role at the login, and learned of a withdrawal only from a request that it forwarded.
- **Fix.** `Session::close_if_login_withdrawn` compares the session's role with its thread's credentials before it parses input, and twice a second while it is idle.
  That also covers a lowered role, and a `READONLY` connection whose standby still has the old password. See [the decision](../decisions/withdrawn-credentials.md).
- **Cost.** One lookup in a small map for each read from a client's socket, in a cluster with users.
- **Test.** `test_changed_password_and_lowered_role_end_idle_connections`.
