# Archive reports and copy messages did not count as a contact

**Who found it.** Simulator seeds 1000027012508 and 1000027016326 on 0.4.0. The product was wrong.

**How it showed.** `site_loss_rule` began 1.4 and 2.2 s after the primary had received a delayed archive report from that site, with a timeout of 2.4 s.

**Cause.** The node passed those messages to their services without showing them to the replica, which keeps the contact times.

**Fix.** The replica gets every message first, and ignores the bodies that are not for it.

**Test.** `MessageThatIsNotForTheReplicaRestartsTheTimeout`. Both seeds pass with only this change on 0.4.0.
