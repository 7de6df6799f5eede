# An unusable S3 credentials file kept a node down

- **Found by** a model-labelled review, and reproduced by a model-labelled tester.
- **Showed** with an empty file: a node that replaced its store exited, and the only remote node did not start after a crash, so writes stopped.
- **Cause.** `open_s3_store` read the file, and the node's constructor threw its error. Each request reads the file anyway.
- **Fix.** Only requests read it, so the fault is an outage of that location. A restart within the process also keeps its TLS contexts, so an invalid certificate file does not end it either.
  See [the decision](../decisions/fatal-errors.md).
- **Cost.** A wrong path in `credentials_file` no longer stops the first start. `archive status` names it.
- **Tests.** `test_nodes_start_with_an_empty_credentials_file`, `test_node_replaces_its_store_while_its_certificate_file_is_invalid`, `InvalidCredentialsAreRefusedAndNotQuoted`.
