# While no node answered, a gateway admitted a known password on only one of its threads

- **Found by** a model-labelled tester of the clients.
- **Showed** after all nodes were killed: three of four logins with a password that had been accepted once got no reply.
- **Cause.** Each thread has its own credentials, and got another's only with a session that moved.
- **Fix.** A thread passes each newly accepted password to all threads. Each then has the primary check it again, so a withdrawal still reaches them all.
- **Cost.** One more login frame on each link, once for each password.
- **Test.** `test_every_thread_admits_a_known_password_while_no_node_answers`.
