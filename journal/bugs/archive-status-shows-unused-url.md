# `archive status` showed a URL that no uploader used

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** The operator's file named a new, empty location, and the nodes of its site still had the old one. The new URL was shown as complete.

**Cause.** The URL came from the operator's file, and the progress from the uploader.

**Fix.** Each node reports its tables. If the uploader's differ from this file's, that is a problem which names them, and the row has no URL.

**Test.** `ArchiveReportTest.UrlThatTheUploaderDoesNotUseIsAProblem`.

**Cost.** An uploader of release 0.4.0 reports no tables, so it is not compared.
