# A node that had just been rebuilt began another rebuild, and blocked its neighbour's

**Who found it.** The directed scenario for [two nodes that waited for each other](rebuilding-nodes-wait-for-each-other.md), in 2 of 16 runs. It has not been tried on real processes.

**How it showed.** On an idle cluster, `third2` installed its checkpoint and had the whole log. Both it and `third1` then reported a rebuild from the other for as long as the run lasted, 240 s.

**Cause.** The first heartbeat after the restart can still carry the order to copy from the site's relay, and `Replica::update_fetch_goal` started a rebuild for any such order. Only new log ends a
needless rebuild, and until then the node offers its neighbour that empty copy instead of its own data.

**Fix.** The order starts a rebuild only on a node that lacks log.

**Cost.** None known.

**Tests.** `OrderToCopyFromARelayStartsARebuildOnlyIfLogIsMissing`, and `RebuildRelayTest` at some seeds.
