# A node on another cluster's directory named that cluster's primary

- **Found by** a model-labelled tester of the runbooks.
- **Showed** as a `REDIRECT` to the other cluster, where a confirmed transfer read as nil.
- **Cause.** The address came from the directory's record, although no monitor had registered the process.
- **Fix.** A process names a primary only while it is registered or admitted. That covers `REDIRECT`, `READONLY`, `INFO`, `ROLE` and a node with a log conflict.
- **Cost.** Between its start and its registration, a node answers `TRYAGAIN` instead of `REDIRECT`.
- **Test.** `UnregisteredNodeNamesNoPrimary`.
