# A location behind a slow link hardly advances

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** A location returned with a backlog of 230 MB behind a link of 50 Mbit/s. After 130 s, its end had
advanced by 17 to 34 MB, the link had carried 900 MB, and the uploader had changed six times. At 100 Mbit/s it caught up
in 31 s.

**Cause, inferred.** Twelve objects of 16 MiB share the link, and only a finished one counts as progress.
`src/archive/state/uploader_selector.cpp` takes 20 s without progress for a hung request. The next uploader starts all
twelve again, beside its predecessor's requests.

**Where else to look.** The fill of a new location, and a slow `file:///` mount.

**Test.** [Its script](../../tests/reproductions/archive/slow-link-rotates-uploaders.py), which `test_open_bug` runs as
an expected failure.
