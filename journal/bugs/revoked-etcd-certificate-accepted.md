# A running monitor accepted a revoked etcd certificate

**Who found it.** A model-labelled tester of the guards and limits.

**How it showed.** Seconds after `certificates --revoke etcd`, a monitor opened a new connection to a server with the revoked key, and sent it a transaction.

**Cause.** Each HTTP client read the files once. It was kept while its requests succeeded, and cpp-httplib reconnects by itself.

**Fix.** The etcd client takes its certificate and its trust store from a `TlsContext`, as peer connections do, and is replaced before the first request after a reload.
That also ends an open connection to a revoked server, and keeps the previous files while the new ones are invalid.

**Rejected.** Rereading the files for each new client. With `ca.crl` [required](missing-crl-restores-revoked-key.md), a briefly missing file would have cut the monitors off from etcd.

**Cost.** Four `stat` calls for each etcd request, and one new connection after each renewal.

**Test.** `EtcdRecordsTest.RunningClientRejectsServerThatIsRevokedLater`.
