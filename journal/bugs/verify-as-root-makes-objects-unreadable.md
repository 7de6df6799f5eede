# `archive verify` as root wrote objects that no node could read

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** A repaired object of a `file:///` location belonged to root with mode 0600. After the loss of the
other location, its 64 payloads and the restore failed.

**Cause.** New files and directories always belonged to their writer.

**Fix.** When root creates one, it gets the owner of the directory that it is put in, before it is published.

**Test.** `DirectoryStoreTest.ObjectsThatRootWritesBelongToTheOwnerOfTheLocation`, which needs root.

**Cost.** Objects that release 0.4.0 repaired as root still need a `chown`.
