# etcd 3.6 cannot parse the revocation list

**Who found it.** A model-labelled tester, from etcd's source. **No etcd 3.6 was run**, before or after the fix: the packages that could be installed had only 3.4.

**How it showed.** With a model of its parser in front of etcd 3.4, etcd rejected every TLS connection.

**Cause.** From 3.6.0, etcd passes the file to `x509.ParseRevocationList`, which reads only DER. `ca.crl` is PEM.

**Fix.** `sitelog certificates` also writes `ca.crl.der`, which the guide and the local cluster give to etcd. See [the decision](../decisions/lookups-and-connects.md).

**Cost.** A revocation has one more file to copy.

**Tests.** `SecurityTest.RevocationListForEtcdIsDerAndCurrent`. Every test with TLS runs etcd 3.4 on the new file, and the tester's script passes.
