# An object that is lost everywhere blocks the fill of a location

**Status.** Open.

**Who found it.** It was a known limit of the archive. A model-labelled reviewer reproduced it: after the nodes had trimmed, it deleted the first object of one location, and emptied the other.

**How it showed.** The new location stayed at LSN 0, so nothing more could be trimmed, and `archive skip` was refused. Until the next write, the status said only `is being filled`.

A model-labelled tester then rolled back both locations, and separately the only one, past log that the nodes had trimmed. Neither location counted a later write, also after `archive stop` and `archive start`.
All three locations kept getting checkpoints, but a restore from two of them ended at the lost log. Backups worked.

**Cause.** The uploader rightly refuses to copy across a missing object, but a gap can be added only at the archive's head. `Coordinator::find_error` hides the error of a location whose lag is 0.

**Remedy.** Put the object back from a copy of the archive, or stop archiving.

**Test.** `test_operator_can_skip_an_object_that_is_lost_everywhere`, which is expected to fail.
