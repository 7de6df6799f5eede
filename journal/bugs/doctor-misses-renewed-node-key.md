# A renewal hid from `doctor` a node key that etcd still accepted

**Who found it.** A model-labelled tester of the fixes to TLS.

**How it showed.** After the upgrade, the operator renewed a node's certificate. `doctor` stopped asking for [its revocation](node-key-writes-to-etcd.md), but the same key still wrote to etcd with the old certificate.

**Cause.** `doctor` examined only the current certificate, and a renewal keeps the key.

**Fix.** It also examines the node's certificates in `replaced/` that are still valid. That directory is on the host with `ca.key`.

**Cost.** None.

**Test.** `test_etcd_refuses_node_certificates_after_the_upgrade_step`.
