# A damaged segment is not repaired from the archive

**Status.** Open.

**Who found it.** It was a known limit of the archive. A model-labelled reviewer reproduced it, by damaging an archived frame on every node.

**How it showed.** The node reported `no reachable member has an intact copy of it`, although both locations had the frame.

**Cause.** The only sources of `LogRepairer` are the other members.

**Remedy.** None is needed: the report ends when the node trims that segment.

**Test.** `test_damaged_segment_is_repaired_from_the_archive`, which is expected to fail.
