# A clean stop did not archive the last writes

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester (N7).

**How it showed.** After a stop of the whole cluster, a restore lacked 10 of 10 transfers from the last 2 s.

**Cause.** An object ends only at a marker, which the primary logs 2 s after a write. The nodes had exited by then.

**Fix.** A stopping node reports the end of its log. The primary logs a marker at once, and the node exits when the reachable locations hold its last client write. A stopping primary that no monitor can replace refuses further writes. An object that ends without a marker was rejected, because it would overlap the next one, which release 0.4.0 takes for damage.

**Test.** `test_clean_stop_archives_the_last_writes`.

**Cost.** A stop within 3 s of a write takes about 0.5 s longer, and up to 5 s if the cluster cannot commit or upload. A destruction of every node still loses the last 2 to 3 s: only a commit that waits for the archive could prevent that.
