# A missing `ca.crl` undid every revocation

**Who found it.** A model-labelled tester of the guards and limits.

**How it showed.** After `ca.crl` was deleted, running processes reloaded their certificates and obeyed a revoked `admin` key.

**Cause.** A missing list meant that nothing is revoked, for directories from before revocation existed. Both releases always wrote the list.

**Fix.** A missing list is an error, like an empty one: a running process keeps its previous files and warns, and a new one does not start. `certificates` wrote an empty
list beside an existing CA, which would then have been copied to every host; it now refuses.

**Rejected.** Keeping the list only in running processes: the next restart would forget it.

**Cost.** A host without `ca.crl`, which the manual always required, must get it before the upgrade.

**Test.** `SecurityTest.MissingRevocationListUndoesNoRevocation`, which replaces `DirectoryWithoutRevocationListWorks`.
