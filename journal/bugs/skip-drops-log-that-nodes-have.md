# A restore lost the part of a lost object that the nodes still had

**Status.** Fixed in 0.5.0. No release had it.

**Who found it.** A model-labelled review of [the skip of lost objects](lost-object-blocks-fill.md), whose script showed it once a later object survived.

**How it showed.** The nodes had trimmed only the first part of an object that every location had lost. After `archive skip`, they still served about 135 of its 400 payloads, but a restore lost all 400.

**Cause.** The gap must extend to the next surviving object. The store had handed its payloads over to the archive, so no checkpoint carried them.

**Fix.** A checkpoint carries what its node has of such a gap, and another is due when the uploader has more.

**Test.** `CheckpointTest.CheckpointCarriesWhatTheNodeStillHasOfALostObject`.

**Cost.** Each month's checkpoints store those segments again. A restore has the uploader's part of the gap, and another node can have a few segments more.
