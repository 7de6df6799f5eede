# Processes forget all addresses when the name server is lost

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** The file used host names, and `/etc/nsswitch.conf` had `hosts: dns files` or
`hosts: files dns myhostname`. The name server stopped, and the network then dropped packets for 8 s. No write was
confirmed in the 60 s after that. With `files dns`, writes resumed after 0.8 s.

**Cause, inferred.** glibc returns the status of the last source, so the outage gives `EAI_NONAME` and not `EAI_AGAIN`.
The tester proved that with `getaddrinfo` alone. `src/net/name_lookup.cpp` takes it for an authoritative answer, and
erases `last_addresses_`.

**Where else to look.** The same table serves the endpoints of etcd and S3, and gateways. `doctor` does not read
`nsswitch.conf`.

**Test.** [Its script](../../tests/reproductions/failover/lost-name-server-erases-addresses.py), which `test_open_bug`
runs as an expected failure.
