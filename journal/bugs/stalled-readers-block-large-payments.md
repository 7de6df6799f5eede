# Clients that stop reading block large writes

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** 80 direct connections each sent 5,000 `GET`s and stopped reading. For the 40 s observed, a transfer of
100 KB and a batch of 200 legs got `BUSY too many request bytes are in flight`. Small transfers still committed.

**Cause, inferred.** The n-th connection may hold 64 MiB / n (`get_max_connection_request_bytes`), and earlier ones keep
their larger shares, so the sum passes `kMaxTotalRequestBytes`. An idle session gets no turn when its share shrinks, and
it holds too few reply bytes for `close_largest_sessions` to close it.

**Where else to look.** Every command that a bulk thread parses is refused in this state (`refuse_admission`), including
those on a gateway's bulk link.

**Test.** [Its script](../../tests/reproductions/limits/stalled-readers-block-large-payments.py), which `test_open_bug`
runs as an expected failure.
