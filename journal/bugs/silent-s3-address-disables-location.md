# One silent address disables an S3 location

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** An endpoint's name had two addresses, and the first dropped packets. Nothing was uploaded in the 60 s
observed, and the location served no read. If that address refused connections instead, the upload took 3 s.

**Cause, inferred.** libcurl gives the first address half of the connect timeout, which is 150 s by default.
`src/archive/store/s3_client.cpp` sets none, aborts the request after 2 or 10 s, and passes the addresses in the same
order the next time.

**Where else to look.** `restore`, `archive verify` and `archive transfers` use the same client.

**Test.** [Its script](../../tests/reproductions/archive/silent-s3-address-disables-location.py), which `test_open_bug`
runs as an expected failure.
