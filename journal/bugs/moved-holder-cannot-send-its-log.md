# A moved node could not send its log to a recovery

**Who found it.** A model-labelled tester of the fixes to failover.

**How it showed.** After `--update-addresses` without a primary, the other nodes still refused the moved node, and the recovery that needed its log stalled until they restarted.

**Cause.** [That change](moved-holder-blocks-failover.md) is made within an epoch, and a node updated its peers only at a new one.

**Fix.** A node also updates them when a record of its epoch has another address.

**Cost.** None. The simulator has no addresses, so only real processes cover this.

**Test.** `test_peers_accept_an_address_that_was_updated_without_a_recovery`.
