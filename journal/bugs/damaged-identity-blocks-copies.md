# A flipped bit in `IDENTITY` blocked every copy from a node

**Found by** a model-labelled tester of operation in the field.

**Symptom.** Backups failed with "it does not answer", and a rebuild stayed at "0 B to go", while the source looked healthy.

**Cause.** The file has no checksum, and its content was a protobuf `string` in every offer. With invalid UTF-8, no receiver could parse one.

**Fix.** `store_id` is `bytes`; it only has to differ between stores. A node's `suspect_reason` is made printable, because it is saved as a `string` too.

**Cost.** A store whose id has changed is copied whole once. The encoding is the same.

**Tests.** `CopyServerTest.ReplyParsesWhateverTheBytesOfTheStoreId`.
