# A restore ended if the credentials file was empty for a moment

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** The file was rewritten in place during a restore, which ended at once.

**Cause.** That error had a code that is not repeated.

**Fix.** It counts as an outage of the location.

**Test.** `LocationTest.EmptyCredentialsFileIsAnOutage`.

**Cost.** None.
