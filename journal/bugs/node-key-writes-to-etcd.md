# Any node's key could rewrite the cluster record

**Who found it.** Its authors had [recorded the gap](../decisions/etcd-client.md); a model-labelled audit of the promises set it against "only `admin` may change the cluster".

**How it showed.** `etcdctl put` with `main4.crt` succeeded on a local cluster.

**Cause.** etcd 3.4 gives full access to every certificate of its trusted CA that allows client authentication, and all of them did.

| Option | Result |
|---|---|
| `--client-cert-allowed-hostname` | Failed earlier: etcd rejects its own gateway |
| A second CA for etcd's clients | A second key on each monitor, and new options and a restart for etcd. Not built |
| Node certificates without the extended key usage `clientAuth` | Chosen. etcd refuses them, and needs no change |

**Fix.** A node's certificate has only `serverAuth`. Nodes also dial each other, so peer connections ignore that extension, and still check the CA, the revocation list and the name.
`doctor` warns of a node certificate that etcd accepts.

**Cost.** Existing node certificates must be revoked, not only renewed, because a renewal keeps the key. `doctor` on a host with only a node's key no longer checks etcd.
A monitor's key still has full access, which it needs.

**Test.** `test_etcd_refuses_node_certificates_after_the_upgrade_step`.
