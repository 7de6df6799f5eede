# `archive verify` passed a location without any log

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** A location was replaced, and archiving was stopped before its fill. The command exited with 0 and
copied nothing.

**Cause.** Each location was held only to its own logged end, which was 0.

**Fix.** Each must have all log that the nodes may have trimmed, and all archived log while archiving is stopped.

**Test.** `test_verify_fills_a_replaced_location`.

**Cost.** During a fill, the command copies objects beside the uploader.
