# `status` of another release said `STOPPED` while transfers committed

**Who found it.** A model-labelled review of an upgrade.

**Cause.** Every process rejected the command's protocol version. `status` took the lack of a view for the lack of a primary.

**Fix.** The state has a third value. It is `UNKNOWN` if no process answers, or if no primary is heard and a node rejects the protocol version. The second case includes
monitors that were upgraded before their nodes. `writable` stays a boolean in JSON, and `state` has the three values.

**Rejected.** A new field in the handshake's reply: released nodes do not send it. They all start the rejection with the same bytes, which are now part of the protocol.

**Test.** `test_other_release.py`.
