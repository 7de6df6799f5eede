# A revoked key's idle connections locked the administrator out

**Who found it.** A model-labelled tester of the guards and limits.

**How it showed.** A node's key held all 128 RPC connections of each monitor. They stayed open after its revocation, and every command was refused.

**Cause.** The RPC server checked the revocation only when a request arrived, and refused the newest connection when it was full.

**Fix.** It checks every open connection five times a second. When it is full, a connection of `admin` replaces one of another name, so a key that is not revoked yet cannot lock it out either.

**The reproduction** writes its own hello with protocol version 3, which this release refuses for other reasons. It was run with only that constant changed to 4.

**Cost.** None measurable.

**Test.** `test_idle_connections_of_a_node_key_neither_lock_out_admin_nor_outlast_revocation`.
