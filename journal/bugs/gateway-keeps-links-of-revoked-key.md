# A gateway kept its links to a node whose key was revoked

- **Found by** a model-labelled tester of the gateway.
- **Showed** as six open links to the holder of a revoked key, 10 s after the nodes had dropped it. The gateway sends each new client password over its links.
- **Cause.** The gateway read the revocation list only in a handshake, and pings keep a link open.
- **Fix.** Every 250 ms, the gateway reloads a changed list, and each thread closes the links whose certificate it names. See [the decision](../decisions/withdrawn-credentials.md).
- **Cost.** Four `stat` calls and one wake-up of each thread, four times a second, with TLS only.
- **Test.** `test_revoked_key_ends_its_links`.
