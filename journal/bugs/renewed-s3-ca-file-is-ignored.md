# Running nodes ignored a changed `ca_file`

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** After the endpoint moved to a new authority that the file had, nothing was archived.

**Cause.** libcurl caches the parsed file in each handle for 24 hours.

**Fix.** That cache is off.

**Test.** `LocationTest.S3ReadsTheCaFileForEachConnection`.

**Cost.** Each new connection parses the file.
