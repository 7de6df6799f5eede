# `host-files` replaced a lost password, and did not escape `%`

- **Found by** two model-labelled audits.
- **Showed** if the operator's copy of a password file was lost: a replaced host got another password than the cluster. A path with `%` gave a unit that systemd misreads.
- **Cause.** The command could not tell a new user from a lost file, and assumed a new user. It quoted paths, but systemd expands specifiers inside quotes too.
- **Fix.** It creates a password only together with the authority or the first gateway's certificate, and refuses any other missing file. It doubles each `%`.
- **Cost.** The operator writes the password file of a user who is added later.
- **Tests.** `test_lost_password_is_not_replaced_but_the_first_gateway_gets_one`, `test_percent_sign_in_a_path_is_escaped_for_systemd`.
