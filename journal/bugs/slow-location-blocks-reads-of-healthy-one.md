# A slow S3 location blocks the reads of the healthy one

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** One location sent large replies at 200 bytes/s, and 20 connections read from it. A read that only the
healthy location could serve got no reply in the 60 s observed. With four slow reads, it took under 0.1 s.

**Cause, inferred.** Both locations share 16 threads and an unbounded queue (`src/node/client/client_service.cpp`). A
request has no total deadline, and only an error changes the order of the locations.

**Where else to look.** None of the slow reads turned to the healthy location, although it had their payloads.

**Test.** [Its script](../../tests/reproductions/archive/slow-location-blocks-reads-of-healthy-one.py), which
`test_open_bug` runs as an expected failure.
