# Audit of 0.4.0's assumptions about S3, libcurl, zstd, RocksDB, etcd and systemd

A model-labelled review of the code that is new since aae5ae8, by a reviewer who wrote none of it. It follows [the first audit](assumption-audit.md).
The sources were read at the tags that Debian ships: libcurl 7.88.1, zstd 1.5.4, RocksDB 7.8.3, etcd 3.4.23 and systemd 252. Debian's own patches were not read.
For libcurl, zstd and RocksDB, the later history was searched for fixes that those versions lack. S3 was checked against its documentation only: nothing has run against Amazon's service.

## Bugs

None of them was in a release.

| Bug | Evidence | Fix |
|---|---|---|
| With a `ca_file`, an S3 endpoint was also trusted if any of the system's authorities had signed its certificate | Debian builds libcurl with `--with-ca-path`, and `CURLOPT_CAINFO` leaves that path in force. With a private `/etc/ssl/certs`, the old binary accepted a server that the `ca_file` did not name, and the new one refuses it. `test_ca_file_replaces_the_authorities_of_the_system` does this since 0.5.0 | Clear `CURLOPT_CAPATH` |
| While the name servers were silent, no new connection to S3 was possible after a minute, and each request overran its timeout and delayed a shutdown. The rest of sitelog expects to lose the name servers with a site | libcurl's cache expires, and `Curl_resolver_kill` joins the lookup's thread when a request is aborted | The client uses sitelog's own lookups, which keep the last addresses, through `CURLOPT_RESOLVE`. `S3KeepsItsAddressesWhileTheNameServerIsSilent` tests it. A process's first lookup still waits for the resolver |
| etcd could stay down after a boot, which blocks every failover once a majority has rebooted | `host-files` makes etcd listen on one address. Debian's unit has `Wants=network-online.target` without `After=`, and `Restart=on-abnormal`. etcd exits with status 1 if the address is missing, which was tried; a boot was not | `host-files` adds a drop-in with `After=` and `Restart=on-failure` |
| The manual allowed lifecycle rules that move objects to Glacier, where a `GET` fails with `InvalidObjectState`, and directory buckets, which have neither ordered listings nor path-style requests | Amazon's documentation | The manual excludes both |
| A `file:///` archive that is created after a node's start is read-only for that node, and a replaced one stays hidden behind the old bind mount | systemd ignores a missing `ReadWritePaths=-` entry at the start. Not reproduced. A file system that is mounted later is writable | The manual says to restart the nodes |

`CURLOPT_QUICK_EXIT` was the first idea for the second bug. It ends the wait, but it also discards the late answer. A host whose first name server is dead answers after 5 s,
so a read with a timeout of 2 s would never have connected.

## Assumptions that hold

| Subject | Assumption | Source |
|---|---|---|
| S3 | `If-None-Match: *` gives 412 for an existing object, and 409 for a race, which the client repeats. It needs SigV4 or TLS | The user guide on conditional writes |
| S3 | A listing of a general purpose bucket is ordered, has at most 1,000 keys, and can have status 200 with invalid XML. The client reports the last as an error | `ListObjectsV2` |
| libcurl | 7.88 signs the path and the query as they are. The client sorts and escapes the query, gives every parameter a value, and allows only unreserved characters in a key | `http_aws_sigv4.c`; upstream fc76a24c53, 768909d89c and bbba69dada |
| libcurl | It signs every custom header, so the signature covers `Content-MD5`. It takes the payload's hash from `x-amz-content-sha256` | The same file |
| libcurl | It misorders two headers if one name is a prefix of the other, and mishandles repeated or empty ones. The client sends none of those | Upstream cf3e3d93d1, 3978bd4498 and b5c65f8b7b |
| zstd | The only later fix of corrupt output on 64-bit hosts is in the block splitter of the high levels. sitelog uses level 1. This matters, because the log keeps only the compressed form of a payload | `CHANGELOG` of 1.5.5 to 1.6.0 |
| zstd | A thread's context may still point to a dictionary that has been freed. `ZSTD_CCtx_refCDict` replaces that pointer without reading it | `zstd_compress.c` |
| RocksDB | An ingestion into several column families is one atomic group of the `MANIFEST`, and it syncs the linked files first | `IngestExternalFiles`, `ExternalSstFileIngestionJob::Prepare` |
| RocksDB | Under universal compaction, 7.8 can give an ingested file an old sequence number, and then returns old rows (fixed in 9.0). The snapshot in `Ingestion::commit` selects the branch that returns before that code | `AssignLevelAndSeqnoForIngestedFile`; upstream #12257 |
| RocksDB | Level 0 is misordered only if ingested files and memtables have overlapping sequence numbers (fixed in 7.10). The memtables are empty at each ingestion | `HISTORY.md` |
| RocksDB | A failed ingestion deletes its files. A failed write of the `MANIFEST` leaves an incomplete group that its writer never completes, and a failed sync ends the process | `Cleanup`; `seen_error` in `WritableFileWriter` |
| RocksDB | A checkpoint can fail when the `MANIFEST` is replaced meanwhile (fixed in 9.6). The store checks its live files, and reports an error that the caller can retry instead of corruption | Upstream #12882 |
| etcd | The settings of `host-files` name existing flags, the election timeout is at least five heartbeats, a listen address must be an IP address, and a trusted CA alone requires client certificates | `embed/config.go`, `etcdmain/config.go`, `pkg/transport` |
| systemd | `ReadWritePaths=` and `RequiresMountsFor=` accept quoted paths, and the `-` may be inside the quotes | `load-fragment.c` |

## Left as it is

- systemd expands `%` in those two settings, and `host-files` does not escape it. A path with that character needs a manual edit.
- zstd 1.5.4 refuses a trained dictionary with a partial literal table, which 1.5.6 accepts. `PAYLOAD.DICTIONARY` then answers with an error.
- The default endpoint is wrong for Amazon's regions in China, which need `endpoint=`.
- The code for blob files is nearly unchanged since aae5ae8, and was not read again.
