# A node did not notice at its start that a blob file was deleted

- **Found by** a model-labelled tester of release 0.4.0.
- **Showed.** The node started as healthy, and could become the primary.
- **Cause.** RocksDB opens a blob file only for a read.
- **Fix.** The open compares the size of every listed file, and marks the store as corrupt. The store still opens, because it can be the last one.
- **Test.** `DeletedBlobFileIsReportedByTheOpen`.
- **Cost.** One `stat` for each store file at the start.
