# `member set --update-addresses` accepted an address on which the node did not listen

**Who found it.** A model-labelled tester of the runbooks.

**How it showed.** With a wrong `client_address` for the primary, every monitor named a closed port, and no client could write.

**Cause.** The command copied the addresses from the operator's file without comparing them with the node's own.

**Fix.** The command, and `member add` too, compares them with the file of the running node, which it asks at the new address if the monitor does not reach it. A new
`client_address` alone is refused while the node is down. A new `peer_address` of a node that answers nowhere is accepted with a warning [unless writes could depend on it](update-addresses-of-paused-node.md), because its host may not exist yet, and
a node counts only at the record's address. Its `client_address` is then unchecked; `status` reports a difference once it runs.

**Cost.** A node must restart with a new `client_address` before the record gets it.

**Test.** `test_addresses_are_updated_only_to_those_of_the_node`.
