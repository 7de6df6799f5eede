# Retention, expiry and rebuild on real processes

Rebuild, retention and expiry had run only in the simulator, which has neither RocksDB nor these threads. This is what
review and the first integration tests found.

| Finding | How it was found | Fix |
|---|---|---|
| The log is trimmed only up to the store's durable position, and RocksDB flushes only after 512 MiB. An idle or full node never freed expired payloads or old log | Review | Flush when that would free a segment and the durable position has not moved for 10 s, or 1 s when space is low. A fixed period would add small files under load |
| Expired blob files were never deleted | Test: a 24,606 KiB blob file was still there 27 s after its table file had gone | See below |
| A checkpoint pinned the log until the source was already refusing writes, and a failing receiver renewed the pin twice a second | Review | Release at twice `min_free_bytes`, and back off to 4 s |
| Chunk checksums covered only the network, so damage on the source's disk spread to rebuilt nodes | Review | The receiver verifies segments and table files, and tells the source. Verifying on the source would read a large file within one call's timeout |
| A file was reused by name and size, but a store that was rolled back reuses names | Review | Compare the modification time too |
| A checkpoint at the very start of a segment, with the one before it trimmed, did not show where its log ended | Review; no test reaches it | Include the empty segment |
| An interrupted copy stayed for ever if the node then caught up from the log, and a cancelled one was deleted on the core thread | Review | Rename it, and delete it on the maintenance thread |
| Trimming listed every segment ten times a second; 3 TB of payloads are about 45,000 segments | Review | Once a second, unless space is low |

## Blob files

The first guess was that the table file was still in level 0, which `DeleteFilesInRange` skips. A directory listing
showed that the table file was gone and only the blob file remained. The unit test had passed because it wrote a newer
payload: RocksDB 7.8 evidently drops old blob files only while some newer one is referenced. So a batch that advances
the expiry also writes a one-byte placeholder blob, if there is anything to free, and the idle flush makes it a file.

## Left as it is

A copy resumes by file, and each file uses one connection. Tiered compaction can make a table file very large, and a
crash then repeats all of it.
