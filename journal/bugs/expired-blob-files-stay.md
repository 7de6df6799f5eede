# Blob files of expired payloads stayed under a load without payloads

- **Found by** a model-labelled tester.
- **Showed.** 60 s after the expiry, every node still had the payloads in `store/*.blob`.
- **Cause.** RocksDB deletes a blob file only once a newer one is in use. A large checkpoint is ingested, and so wrote no placeholder.
- **Fix.** Such a checkpoint flushes the placeholder first.
- **Test.** `ExpiredBlobFileIsDeletedWhileEveryCheckpointIsIngested`.
- **Cost.** One small flush for each large checkpoint without payloads, while blob files exist and the expiry advances.
